package storage

import (
	"bytes"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// Each request has the tag or the mark of a merged record, so the log needs the value twice or besides the request.
func TestF204CombinedRecordsAboveEveryFileCommitOnAFullVolume(t *testing.T) {
	const nameCount, valueBytes, raisedMark = 6, 200_000, 1 << 40
	for name, isRequestMarked := range map[string]bool{"newer value": false, "higher mark": true} {
		t.Run(name, func(t *testing.T) {
			testCase := enlargementCase{8 << 20, 0, 20, valueBytes}
			testCase.run(t, func(h *harness) {
				var request []byte
				var expected []register.Record
				for number := range nameCount {
					name, markedBytes := formatName(testCase.nameCount+number), valueBytes
					if isRequestMarked {
						markedBytes = 1
					}
					stored := h.makeRecord(name, 0, markedBytes).WithMark(raisedMark)
					requested := h.makeRecord(name, 0, valueBytes)
					expected = append(expected, requested.WithMark(raisedMark))
					if isRequestMarked {
						stored, requested = requested, stored
					}
					h.requireSuccess(h.commitWithTimeout(stored))
					request = append(request, requested...)
				}
				h.takeFreeSpace()
				h.keepVolumeFull(0)
				h.requireSuccess(h.commitWithTimeout(request))
				for _, record := range expected {
					h.acknowledged[string(record.Name())] = record
				}
				h.disk.LosePower()
				h.restartStore()
				for _, record := range expected {
					if !bytes.Equal(h.readAllRecords()[string(record.Name())], record) {
						h.Errorf("%s lacks the higher tag or the higher mark after a restart", record.Name())
					}
				}
				testCase.checkProgress(h)
			})
		})
	}
}
