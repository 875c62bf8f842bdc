package hugepage

import "golang.org/x/sys/unix"

const (
	advice         = unix.MADV_HUGEPAGE
	populateAdvice = unix.MADV_POPULATE_WRITE
)
