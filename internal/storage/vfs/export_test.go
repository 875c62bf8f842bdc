package vfs

import "os"

// WrapOSFile lets tests use pipes and buffered files as a File.
func WrapOSFile(file *os.File) File { return osFile{file} }
