package gateway

// batchQueue holds the unanswered batches of one connection in command order. The batchBuilder adds batches, the
// responder removes their commands, and the scheduler only reads.
type batchQueue struct {
	first, last *batch // The batches are linked by batch.next.
	count       int
	// commandIndex and accessIndex locate the first unanswered command in first.
	commandIndex, accessIndex int
}

func (q *batchQueue) addBatch(added *batch) {
	if q.first == nil {
		q.first = added
	} else {
		q.last.next = added
	}
	q.last = added
	q.count++
}

// getFirstCommand requires that q is not empty. The accesses of the command are the start of unanswered, which also has
// those of the later commands of its batch.
func (q *batchQueue) getFirstCommand() (current *command, unanswered []access) {
	return &q.first.commands[q.commandIndex], q.first.accesses[q.accessIndex:]
}

// removeFirstCommand returns the batch of the command if that was its last, and otherwise nil.
func (q *batchQueue) removeFirstCommand() (answered *batch) {
	q.accessIndex += q.first.commands[q.commandIndex].accessCount
	q.commandIndex++
	if q.commandIndex < len(q.first.commands) {
		return nil
	}
	answered = q.first
	q.first, q.commandIndex, q.accessIndex = answered.next, 0, 0
	if q.first == nil {
		q.last = nil
	}
	q.count--
	return answered
}
