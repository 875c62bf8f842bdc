package wire

import "fmt"

// AppendAnswerOffsets appends the offset of each Answer in body, and then the length of body. It fails unless body
// consists of exactly entryCount answers.
func AppendAnswerOffsets(offsets []uint32, body []byte, entryCount int) ([]uint32, error) {
	offset, answerCount := 0, 0
	for ; answerCount < entryCount && offset+answerHeaderBytes <= len(body); answerCount++ {
		offsets = append(offsets, uint32(offset))
		offset += getAnswerSize(body[offset:])
	}
	if offset != len(body) || answerCount != entryCount {
		return offsets, fmt.Errorf("%w: query reply of %d bytes does not consist of %d answers",
			ErrMalformed, len(body), entryCount)
	}
	return append(offsets, uint32(offset)), nil
}
