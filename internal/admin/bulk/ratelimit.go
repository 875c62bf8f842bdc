package bulk

import (
	"context"

	"golang.org/x/time/rate"
)

// burstsPerSecond makes a burst hold 20 ms of the rate, which exceeds the usual lateness of a timer.
const burstsPerSecond = 50

// LimitRate returns the records of s at no more than bytesPerSecond of names and values. Zero means no limit.
func (s Source) LimitRate(bytesPerSecond int64) Source {
	if bytesPerSecond == 0 {
		return s
	}
	return func(ctx context.Context, visit Visitor, onProgress func(float64)) error {
		burstBytes := int(max(bytesPerSecond/burstsPerSecond, 1))
		limiter := rate.NewLimiter(rate.Limit(bytesPerSecond), burstBytes)
		return s(ctx, func(record Record) error {
			recordBytes := len(record.Name) + len(record.Value)
			for remainingBytes := recordBytes; remainingBytes > 0; remainingBytes -= burstBytes {
				if err := limiter.WaitN(ctx, min(remainingBytes, burstBytes)); err != nil {
					return err
				}
			}
			return visit(record)
		}, onProgress)
	}
}
