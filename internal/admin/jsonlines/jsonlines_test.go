package jsonlines

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/korimo/quoreg/internal/admin/bulk"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const validLine = `{"name":"a","value":""}` + "\r\n"

func decodeFields(input string) (namesAndValues []string, err error) {
	err = Decode(strings.NewReader(input), func(record bulk.Record) error {
		namesAndValues = append(namesAndValues, string(record.Name), string(record.Value))
		return nil
	})
	return namesAndValues, err
}

func FuzzRecordRoundTrips(f *testing.F) {
	f.Add("driver/\"1\"\n", "\u2028<é>\x00")
	f.Add("\xff", "\xfe")
	f.Fuzz(func(t *testing.T, name, value string) {
		actual, err := decodeFields(string(AppendRecord(nil, bulk.Record{Name: []byte(name), Value: []byte(value)})))
		if register.ValidateNameLength(len(name)) == nil && !slices.Equal(actual, []string{name, value}) {
			t.Errorf("name=%q value=%q was decoded as %q, %v", name, value, actual, err)
		}
	})
}

func TestDecodeKeepsTheDeadlineAndIgnoresTheTimestamp(t *testing.T) {
	line := string(AppendRecord(nil, bulk.Record{Name: []byte("a"), Timestamp: 1e15, Deadline: 2e15}))
	expectedLine := `{"name":"a","value":"","timestamp":1000000000000000,"deadline":2000000000000000}` + "\n"
	var actual bulk.Record
	err := Decode(strings.NewReader(line), func(record bulk.Record) error {
		actual = record
		return nil
	})
	if line != expectedLine || err != nil || actual.Timestamp != 0 || actual.Deadline != 2e15 {
		t.Errorf("Decode(%q) = %+v, %v, expected only the deadline of %q", line, actual, err, expectedLine)
	}
}

func TestDecodeAcceptsFilesOfAnyEditor(t *testing.T) {
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(validLine + validLine)
	for _, input := range []string{
		"\ufeff" + validLine + "\ufeff" + validLine,
		validLine + " \r\n\n" + ` { "value_base64": "", "name": "\u0061" }`,
		wide,
	} {
		if actual, err := decodeFields(input); err != nil || !slices.Equal(actual, []string{"a", "", "a", ""}) {
			t.Errorf("Decode(%q) = %q, %v, expected two records", input, actual, err)
		}
	}
}

func TestDecodeReportsTheNumberOfABadLine(t *testing.T) {
	for _, line := range []string{
		"a\tb", "null", "[]", `{"name":"a"}`, `{"name":"a","value":null}`, `{"name":"a","value":1}`,
		`{"name":"","value":""}`, `{"name":"a","value":"","ttl":5}`, `{"name":"a","name":"b","value":""}`,
		`{"name":"a","value":"","value_base64":""}`, `{"name":"a","value_base64":"!"}`, `{"name":"a","value":"\ud800"}`,
		"{\"name\":\"a\",\"value\":\"\xe9\"}", `{"name":"a","value":""}{}`, `{"name":"a","value":"`,
		`{"name":"a","value":"` + strings.Repeat("v", register.MaxValueBytes+1) + `"}`,
		strings.Repeat("v", 2*maxLineBytes), `{"name":"a","value":"","deadline":1900000000000}`,
		`{"name":"a","value":"","deadline":-1}`, `{"name":"a","value":"","deadline":18446744073709551615}`,
	} {
		_, err := decodeFields(validLine + "\n" + line)
		if !errors.Is(err, register.ErrInvalidArgument) || !strings.HasPrefix(err.Error(), "line 3: ") {
			t.Errorf("Decode(%.60q) = %v, expected an invalid line 3", line, err)
		}
	}
}
