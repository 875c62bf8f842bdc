package mirror

import "github.com/korimo/quoreg/internal/protocol/register"

// AdvanceCellSequence takes the first or the last step of an overwrite of name.
func (w *Writer) AdvanceCellSequence(name string) {
	_, found := w.banks.current.find([]byte(name), register.HashNameString(name))
	found.storeState(found.loadState() + sequenceUnit)
}

// GetBankContent returns the used part of the current bank, and the size of its index.
func (w *Writer) GetBankContent() (content []byte, indexBytes int) {
	current := w.banks.current
	return w.region.Bytes()[current.offset:][:current.usedBytes], len(current.slots) * slotBytes
}

// AnswerDuring is Answer for one request, with a call of change after the first read of the header.
func (s *Session) AnswerDuring(change func()) (isAnswered bool) {
	s.parseRequest(0)
	change()
	_, answered := s.answerParsedRequests()
	return answered != 0
}
