package hostlog

import (
	"context"
	"errors"
	"slices"
)

// Prefetch reads the files that the nodes with nodeNames are about to replay into the page cache, once and in order.
// Each node would otherwise send the disk one small read per entry. Replay is correct without it, and a writer may be
// running.
func Prefetch(ctx context.Context, options Options, nodeNames []string) (readBytes int64, err error) {
	log := directory{options.FileSystem, options.Directory}
	fileNames, err := log.listNames()
	if err != nil || !slices.Contains(fileNames, markerFileName) {
		return 0, err
	}
	slots, err := log.readSlots()
	if err != nil {
		return 0, err
	}
	detachedGenerations := parseFileNumbers(detachedFilePrefix, fileNames)
	slots = slices.DeleteFunc(slots, func(s slot) bool {
		return s.last.sequence == 0 || slices.Contains(detachedGenerations, s.generation)
	})
	p := prefetcher{reader: rangeReader{directory: log, isCached: true}, attachedCount: len(slots)}
	slots = slices.DeleteFunc(slots, func(s slot) bool { return !slices.Contains(nodeNames, s.name) })
	defer func() { err = errors.Join(err, p.reader.closeFile()) }()
	for _, fileNumber := range parseFileNumbers(logFilePrefix, fileNames) {
		if len(slots) > 0 && err == nil && ctx.Err() == nil {
			err = p.readFile(fileNumber, slots)
		}
	}
	return p.readBytes, err
}

func (d directory) readSlots() (_ []slot, err error) {
	marker, err := d.fileSystem.Open(d.joinPath(markerFileName))
	if err != nil {
		return nil, err
	}
	content, _, err := readMarker(marker)
	slots, _ := decodeMarker(content)
	return slots, errors.Join(err, marker.Close())
}

type prefetcher struct {
	reader        rangeReader
	readBytes     int64
	attachedCount int
}

// readFile reads the written part of a file, unless so few of slots need it that their own reads are cheaper.
func (p *prefetcher) readFile(fileNumber uint64, slots []slot) error {
	content, err := p.reader.readRange(fileNumber, 0, fileHeaderBytes)
	header, isValid := decodeFileHeader(content)
	if !isValid {
		return err
	}
	readerCount, endOffset := 0, p.reader.fileBytes
	for _, reader := range slots {
		if reader.pinsFile(header) {
			readerCount++
		}
		if reader.run == header.run && reader.tail.ordinal == header.ordinal {
			endOffset = min(endOffset, reader.tail.offset)
		}
	}
	if readerCount*prefetchFraction < p.attachedCount {
		return nil
	}
	for offset := int64(0); offset < endOffset; offset += prefetchSliceBytes {
		content, err = p.reader.readRange(fileNumber, offset, min(prefetchSliceBytes, endOffset-offset))
		if err != nil {
			return err
		}
		p.readBytes += int64(len(content))
	}
	return nil
}
