package x
import ("os";"strconv";"strings";"fmt";"syscall";"time";"unsafe";"golang.org/x/sys/unix")
var Index = getIndex()
func getIndex() int {
 d:=os.Getenv("XDIR"); if d==""||len(os.Args)<2 {return 0}
 r:=os.Args[1]; if r!="node"&&r!="relay"&&r!="gateway" {return 0}
 if v,err:=strconv.Atoi(os.Getenv("XINDEX")); err==nil {return v}
 for i:=0;;i++ { if os.Symlink(fmt.Sprint(os.Getpid()),fmt.Sprintf("%s/%s.%d",d,r,i))==nil {
   if p,b,ok:=strings.Cut(os.Getenv("XEXEC"),"@"); ok && i>>(b[0]-'0')&1==1 { syscall.Exec(p,os.Args,append(os.Environ(),fmt.Sprint("XINDEX=",i))) }
   return i } }
}
func Get(n string, d int) int { s,b,ok:=strings.Cut(os.Getenv(n),"@"); if ok && Index>>(b[0]-'0')&1==0 {return d}; if v,err:=strconv.Atoi(s); err==nil {return v}; return d }
var Narrow, Src, Store, Work, Space, Sec, Step = Get("XN",0), Get("XSRC",1), Get("XSTORE",0), Get("XWORK",500), Get("XSPACE",60), Get("XSEC",700), Get("XSTEP",2)
var Hot = Get("XHOT",0)
func init() {
 if len(os.Args)<2 || (os.Args[1]!="node"&&os.Args[1]!="relay"&&os.Args[1]!="gateway") {return}
 if Get("XTEXT",0)>0 {
  for _,r:=range [][2]uintptr{{0x400000,0xe00000}} {
  m,_:=unix.Mmap(-1,0,int(r[1])+2<<20,3,unix.MAP_PRIVATE|unix.MAP_ANON); m=m[-uintptr(unsafe.Pointer(&m[0]))%(2<<20):][:r[1]]
  unix.Madvise(m,unix.MADV_HUGEPAGE); copy(m,unsafe.Slice((*byte)(unsafe.Pointer(r[0])),r[1])); unix.Mprotect(m,5)
  unix.RawSyscall6(unix.SYS_MREMAP,uintptr(unsafe.Pointer(&m[0])),r[1],r[1],3,r[0],0) }
 }
 if Get("XHEAP",0)>0 { go func(){ for range 3 { time.Sleep(3*time.Second)
  b,_:=os.ReadFile("/proc/self/maps"); p:=uintptr(unsafe.Pointer(&b[0]))
  for _,l:=range strings.Split(string(b),"\n") { var s,e uintptr; fmt.Sscanf(l,"%x-%x",&s,&e)
   if strings.Contains(l,"rw-p") && s>>30==p>>30 { unix.Syscall(unix.SYS_MADVISE,s,e-s,unix.MADV_HUGEPAGE);unix.Syscall(unix.SYS_MADVISE,s,e-s,unix.MADV_COLLAPSE) } } } }() }
}
