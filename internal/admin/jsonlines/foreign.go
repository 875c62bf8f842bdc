package jsonlines

import "bytes"

// foreignFormats lists the signatures of the formats that are mistaken for JSON lines.
var foreignFormats = []struct{ signature, description string }{
	{"\x1f\x8b", "gzip data; pipe it through gunzip"},
	{"QUOREGBK", "a backup; load it with quoreg restore"},
	{"REDIS0", "an RDB file; load it into a server and import that"},
	{"VALKEY0", "an RDB file; load it into a server and import that"},
	{"[", "a JSON array; convert it with jq -c '.[]'"},
}

// describeInvalidLine describes a line that the JSON parser has refused with parseErr.
func describeInvalidLine(line []byte, parseErr error) string {
	line = bytes.TrimSpace(line)
	for _, format := range foreignFormats {
		if bytes.HasPrefix(line, []byte(format.signature)) {
			return format.description
		}
	}
	switch {
	case string(line) == "{":
		return "indented JSON; convert it with jq -c"
	case !bytes.HasPrefix(line, []byte("{")):
		return "another format, such as CSV"
	}
	return "an invalid object: " + parseErr.Error()
}
