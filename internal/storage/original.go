package storage

// IsOriginal reports whether the data directory has a readable segment header, and none that shows a copy (R18). It
// must be called before Start.
func (s *Store) IsOriginal() (isOriginal bool) {
	reader := fileReader{directory: s.directory}
	for _, listed := range s.maintainer.listed {
		content, info, err := reader.readFile(listed.fileName(), segmentHeaderBytes)
		if err != nil {
			continue
		}
		if header, err := decodeSegmentHeader(content); err == nil {
			if !header.identity.IsSameFile(info.Identity) {
				return false
			}
			isOriginal = true
		}
	}
	return isOriginal
}
