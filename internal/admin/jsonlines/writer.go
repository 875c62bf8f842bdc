package jsonlines

import "io"

// atomicWriteBytes is PIPE_BUF on Linux: a pipe takes all of such a write, or none of it.
const atomicWriteBytes = 4096

// Writer divides each write so that a process that is killed during it leaves an invalid line in a pipe.
type Writer struct{ Output io.Writer }

func (w Writer) Write(lines []byte) (writtenBytes int, err error) {
	for writtenBytes < len(lines) && err == nil {
		end := min(writtenBytes+atomicWriteBytes, len(lines))
		for end < len(lines) && (lines[end-1] == '\n' || lines[end] == '\n') {
			end--
		}
		var length int
		length, err = w.Output.Write(lines[writtenBytes:end])
		writtenBytes += length
	}
	return writtenBytes, err
}
