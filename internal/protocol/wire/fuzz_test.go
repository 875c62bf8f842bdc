package wire

import (
	"bytes"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// FuzzParseFrame checks that no parser panics, and that what one accepts encodes back to its input.
func FuzzParseFrame(f *testing.F) {
	manifest, err := directory.NewManifest(4, register.Hasher{}, make([]directory.GroupManifest, 1))
	if err != nil {
		f.Fatal(err)
	}
	tag := register.Tag{Counter: 2}
	changed := directory.New(manifest).Merge([]directory.Register{directory.NewTargetRegister(1, directory.Assignment{Group: 9, Tag: tag})})
	f.Add(RequestHeader{Kind: KindQuery, ID: 1}.Append(nil))
	f.Add((&ReplyHeader{Kind: KindStore, ID: 1}).Append(nil))
	f.Add(AppendQuery(nil, "driver/1", 7, 1, true))
	f.Add(AppendAnswer(nil, register.Version{Tag: tag, Mark: tag.Counter + 1}, AnswerExists|AnswerHasValue, []byte("value")))
	f.Add(register.AppendRecord(AppendStorePrefix(nil, 1, func(int) uint64 { return 7 }), "driver/1", tag, 0, []byte("value")))
	f.Add(EncodeControl(JoinRequest{Ballot: 1, IsLost: true}, nil))
	f.Add(EncodeDirectory(changed))
	f.Add(EncodeExchange(changed, directory.Digests{}, 0))
	f.Fuzz(func(t *testing.T, input []byte) {
		check := func(parser string, encoded []byte) {
			if !bytes.Equal(encoded, input) {
				t.Errorf("%s accepted %x, which encodes back to %x", parser, input, encoded)
			}
		}
		if header, body, err := ParseRequest(input); err == nil {
			check("ParseRequest", append(header.Append(nil), body...))
		}
		if header, body, err := ParseReply(input); err == nil {
			check("ParseReply", append(header.Append(nil), body...))
		}
		if query, remaining, isValid := CutQuery(input); isValid {
			check("CutQuery", append(AppendQuery(nil, string(query.Name()), query.Fingerprint(), query.OperationCount(), query.NeedsValue()), remaining...))
		}
		if offsets, err := AppendAnswerOffsets(nil, input, 1); err == nil {
			answer := Answer(input[offsets[0]:offsets[1]])
			check("AppendAnswerOffsets", answer)
		}
		if store, err := ParseStore(input); err == nil {
			encoded := AppendStorePrefix(nil, store.RecordCount, store.GetFingerprint)
			for record := range register.Records(store.Records) {
				encoded = register.AppendRecord(encoded, record.Name(), record.Tag(), record.Flags()&^register.FlagSystem, record.Value())
			}
			check("ParseStore", encoded)
		}
		if _, registers, err := ParseExchange(input); err == nil {
			changed.Merge(registers)
		}
		_, _ = ParseDirectory(input)
		_, _, _ = ParseControl[JoinRequest](input)
	})
}
