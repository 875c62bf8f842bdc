package checker

import "fmt"

// ShareRun lets checkers with the same runID recognize each other's values. This checker's records have the numbers
// from firstNumber. It must precede the first write.
func (c *Checker) ShareRun(runID uint64, firstNumber uint32) {
	c.codec, c.firstNumber = newValueCodec(runID), firstNumber
}

// CheckForeignValue checks the integrity of a record that another checker of the run writes. value is nil if the
// name is absent, which that checker alone can judge if values expire.
func (c *Checker) CheckForeignValue(number uint32, name string, value []byte) {
	if _, isIntact := c.codec.decodeValue(value, number); !isIntact && (value != nil || c.ttl == 0) {
		c.addViolation(fmt.Sprintf("name %q: got %.32q, expected a value that another generator wrote in this run",
			name, value))
	}
}
