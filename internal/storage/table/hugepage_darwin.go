package table

import "golang.org/x/sys/unix"

// macOS has no transparent huge pages.
const hugePageAdvice = unix.MADV_NORMAL
