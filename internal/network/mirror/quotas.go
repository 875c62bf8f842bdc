package mirror

import "bytes"

// quotaPrefix is the start of a prefix that has reached its quota. A name that matches only this part of a longer one
// merely costs the node a query.
type quotaPrefix struct {
	length  uint8
	content [31]byte
}

// SetReachedQuotas leaves the queries of the writes under prefixes to the node, which adds their ceilings (R36).
func (w *Writer) SetReachedQuotas(prefixes []string) {
	w.withLock(func() {
		w.changeState(func() {
			published := w.header.quotaPrefixes[:min(len(prefixes), len(w.header.quotaPrefixes))]
			for index := range published {
				published[index].length = uint8(copy(published[index].content[:], prefixes[index]))
			}
			w.header.settings.quotaCount = uint16(len(published))
		})
	})
}

// hasReachedQuota reports whether name begins with one of the first quotaCount prefixes. No content makes it panic.
func (h *header) hasReachedQuota(name []byte, quotaCount uint16) bool {
	for index := range min(int(quotaCount), len(h.quotaPrefixes)) {
		reached := &h.quotaPrefixes[index]
		if bytes.HasPrefix(name, reached.content[:min(int(reached.length), len(reached.content))]) {
			return true
		}
	}
	return false
}
