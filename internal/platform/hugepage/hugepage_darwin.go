package hugepage

import "golang.org/x/sys/unix"

// macOS has no transparent huge pages.
const (
	advice         = unix.MADV_NORMAL
	populateAdvice = unix.MADV_WILLNEED
)
