package wire

// GetBarrierBody returns the body of a barrier, which is a query or store without entries. It must not be modified.
//
// A node of any release answers the queries of one connection in order, and accepts and acknowledges its stores of one
// priority in order. The reply to a barrier with StatusOK therefore shows that an earlier request of the same kind and
// priority, or the reply to it, was lost if it is still unanswered. A relay forwards a barrier whose StampHash is 0.
func GetBarrierBody(kind Kind) []byte {
	if kind == KindStore {
		return emptyStoreBody
	}
	return nil
}

var emptyStoreBody = AppendStorePrefix(nil, 0, nil)
