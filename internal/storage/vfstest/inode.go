package vfstest

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"github.com/korimo/quoreg/internal/storage/vfs"
)

// SectorBytes is the unit that a MemoryDisk writes atomically.
const SectorBytes = 512

var zeroBlock [vfs.BlockBytes]byte

// block is the immutable content of one block, without its trailing zero sectors. Snapshots share blocks.
type block []byte

func newBlock(content []byte) block {
	length := 0
	for !bytes.Equal(content[length:vfs.BlockBytes], zeroBlock[length:]) {
		length += SectorBytes
	}
	return append(block(nil), content[:length]...)
}

func (b block) copyTo(destination []byte) { clear(destination[copy(destination, b):vfs.BlockBytes]) }

type blockList []block

func (l *blockList) set(index int, content block) {
	for len(*l) <= index {
		*l = append(*l, nil)
	}
	(*l)[index] = content
}

// modify replaces the block at index, which may be beyond the end, with a copy that change has modified.
func (l *blockList) modify(index int, change func(content []byte)) {
	content := make([]byte, vfs.BlockBytes)
	if index < len(*l) {
		(*l)[index].copyTo(content)
	}
	change(content)
	l.set(index, newBlock(content))
}

func (l blockList) read(buffer []byte, firstIndex int) (byteCount int) {
	for index := firstIndex; index < len(l) && byteCount < len(buffer); index++ {
		l[index].copyTo(buffer[byteCount:])
		byteCount += vfs.BlockBytes
	}
	return byteCount
}

type blockWrite struct {
	index   int
	content block
}

// inode is one file of a MemoryDisk. Invariant: visible is durable with unsynced applied.
type inode struct {
	identity vfs.Identity
	visible  blockList
	durable  blockList
	unsynced []blockWrite
	// holeBytes is the length of the end of the file that takes no space.
	holeBytes int64
}

func (n *inode) size() int64 { return int64(len(n.visible)) * vfs.BlockBytes }

func (n *inode) getAllocatedBytes() int64 { return n.size() - n.holeBytes }

func (n *inode) truncate(blockCount int) {
	allocatedBytes := n.getAllocatedBytes()
	n.sync()
	n.durable = n.durable[:min(blockCount, len(n.durable))]
	n.visible = slices.Clone(n.durable)
	n.holeBytes = max(0, n.size()-allocatedBytes)
}

func (n *inode) getInfo() vfs.FileInfo { return vfs.FileInfo{Size: n.size(), Identity: n.identity} }

func (n *inode) write(buffer []byte, firstIndex int) {
	n.holeBytes = max(0, min(n.holeBytes, n.size()-int64(firstIndex*vfs.BlockBytes+len(buffer))))
	for offset := 0; offset < len(buffer); offset += vfs.BlockBytes {
		write := blockWrite{index: firstIndex + offset/vfs.BlockBytes, content: newBlock(buffer[offset:])}
		n.visible.set(write.index, write.content)
		n.unsynced = append(n.unsynced, write)
	}
}

func (n *inode) sync() {
	for _, write := range n.unsynced {
		n.durable.set(write.index, write.content)
	}
	n.unsynced = nil
}

// tearUnsynced persists a random subset of the unsynced blocks, some of them in part, and discards the others.
func (n *inode) tearUnsynced(random *rand.Rand) {
	if len(n.unsynced) == 0 {
		return
	}
	survivalPercent := [...]int{0, 50, 90, 100}[random.IntN(4)]
	for _, write := range n.unsynced {
		switch {
		case random.IntN(100) < survivalPercent:
			n.durable.set(write.index, write.content)
		case random.IntN(2) == 0:
			var written [vfs.BlockBytes]byte
			write.content.copyTo(written[:])
			n.durable.modify(write.index, func(content []byte) {
				for offset := 0; offset < vfs.BlockBytes; offset += SectorBytes {
					if random.IntN(2) == 0 {
						copy(content[offset:offset+SectorBytes], written[offset:])
					}
				}
			})
		}
	}
	n.visible, n.unsynced = slices.Clone(n.durable), nil
}

func (n *inode) clone() *inode {
	return &inode{n.identity, slices.Clone(n.visible), slices.Clone(n.durable), slices.Clone(n.unsynced), n.holeBytes}
}
