package platform

// SharedMemory provides memory that the processes of one host and user can map.
type SharedMemory interface {
	// Create returns a zeroed region of byteCount bytes that the calling process owns. Only the pages that have been
	// used are resident.
	Create(byteCount int) (Region, error)
	// Open maps the region with name.
	Open(name string) (Region, error)
}

// Region is one mapping of shared memory.
type Region interface {
	// Bytes returns the memory, which is valid until Close.
	Bytes() []byte
	// Name returns the argument for SharedMemory.Open. It can denote another region once the owner has closed this one.
	Name() string
	// HasOwner reports whether the process that created the region still has it open. It is false before that process
	// releases the lock of a data directory by exiting.
	HasOwner() bool
	Close()
}
