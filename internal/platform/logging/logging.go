// Package logging builds the structured, rate-limited logger of the quoreg command.
package logging

import (
	"context"
	"io"
	"log/slog"
	"sync"

	"golang.org/x/time/rate"
)

const (
	// Each distinct message has its own limit, so that a flood of one cannot hide another.
	burstRecordCount = 20
	recordsPerSecond = 1
	// maxMessageCount bounds memory if messages are not constants. Further messages share one limit.
	maxMessageCount = 1024
)

// NewLogger returns a logger that writes records at level or above to output, as JSON or as key=value text. The first
// record of a message after some were dropped has the attribute suppressed_count.
func NewLogger(output io.Writer, level slog.Level, useJSON bool) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	var handler slog.Handler = slog.NewTextHandler(output, options)
	if useJSON {
		handler = slog.NewJSONHandler(output, options)
	}
	return slog.New(rateLimitedHandler{handler, &messageLimits{byMessage: map[string]*messageLimit{}}})
}

type messageLimit struct {
	limiter         *rate.Limiter
	suppressedCount int
}

type messageLimits struct {
	mutex     sync.Mutex
	byMessage map[string]*messageLimit
}

// getLimit returns the limit of the message key. The caller holds the mutex.
func (l *messageLimits) getLimit(key string) *messageLimit {
	if l.byMessage[key] == nil && len(l.byMessage) >= maxMessageCount {
		key = ""
	}
	limit := l.byMessage[key]
	if limit == nil {
		limit = &messageLimit{limiter: rate.NewLimiter(recordsPerSecond, burstRecordCount)}
		l.byMessage[key] = limit
	}
	return limit
}

func (l *messageLimits) addSuppressedCount(message string, count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.getLimit(message).suppressedCount += count
}

func (l *messageLimits) admitRecord(record slog.Record) (isAdmitted bool, suppressedCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	limit := l.getLimit(record.Message)
	if !limit.limiter.AllowN(record.Time, 1) {
		limit.suppressedCount++
		return false, 0
	}
	suppressedCount, limit.suppressedCount = limit.suppressedCount, 0
	return true, suppressedCount
}

type rateLimitedHandler struct {
	slog.Handler
	limits *messageLimits
}

func (h rateLimitedHandler) Handle(ctx context.Context, record slog.Record) error {
	isAdmitted, suppressedCount := h.limits.admitRecord(record)
	if !isAdmitted {
		return nil
	}
	if suppressedCount > 0 {
		record = record.Clone()
		record.AddAttrs(slog.Int("suppressed_count", suppressedCount))
	}
	err := h.Handler.Handle(ctx, record)
	if err != nil {
		h.limits.addSuppressedCount(record.Message, suppressedCount+1)
	}
	return err
}

func (h rateLimitedHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return rateLimitedHandler{h.Handler.WithAttrs(attributes), h.limits}
}

func (h rateLimitedHandler) WithGroup(name string) slog.Handler {
	return rateLimitedHandler{h.Handler.WithGroup(name), h.limits}
}
