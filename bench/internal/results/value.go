package results

import (
	"fmt"
	"math"

	"github.com/korimo/quoreg/internal/bench/loadgen/report"
)

// Value is a measurement. A latency is infinite, and null in JSON, if the operation at that quantile failed.
type Value float64

// String returns three significant digits.
func (v Value) String() string {
	switch number := float64(v); {
	case math.IsInf(number, 1):
		return "failed"
	case number >= 999_500:
		return fmt.Sprintf("%.3gM", number/1e6)
	case number >= 999.5:
		return fmt.Sprintf("%.3gk", number/1e3)
	default:
		return fmt.Sprintf("%.3g", number)
	}
}

// MarshalJSON implements json.Marshaler.
func (v Value) MarshalJSON() ([]byte, error) { return report.Milliseconds(v).MarshalJSON() }

// UnmarshalJSON implements json.Unmarshaler.
func (v *Value) UnmarshalJSON(text []byte) error {
	return (*report.Milliseconds)(v).UnmarshalJSON(text)
}
