package platform

// RegionOwnerBytes is the length of the prefix of a region that Region.Claim uses.
const RegionOwnerBytes = 64

// SharedMemory provides memory that the processes of one host and user can map.
type SharedMemory interface {
	// Create returns a zeroed region of byteCount bytes. Only the pages that have been used are resident.
	Create(byteCount int) (Region, error)
	// Open maps the region with name.
	Open(name string) (Region, error)
}

// Region is one mapping of shared memory. No call of a method may overlap or follow Close.
type Region interface {
	// Bytes returns the memory, which is valid until Close.
	Bytes() []byte
	// Name returns the argument for SharedMemory.Open. It can denote another region once the creator has closed this
	// one.
	Name() string
	// Claim makes the calling process the owner until Close. It occupies a thread and the first RegionOwnerBytes.
	Claim() error
	// HasOwner reports whether a process has claimed the region and still has it open. It is false before that process
	// releases the lock of a data directory by exiting. It makes no system call.
	HasOwner() bool
	// UseHugePages makes the range resident in huge pages for all processes, if the system has them. Both arguments
	// are multiples of hugepage.Bytes.
	UseHugePages(offset, byteCount int)
	// Discard zeroes the range and frees its memory. Both arguments are multiples of the page size.
	Discard(offset, byteCount int)
	Close()
}
