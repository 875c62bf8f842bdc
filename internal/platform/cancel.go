package platform

import "context"

// RunCancelable returns the result of call, or the cause of ctx as soon as that ends. It is for a system call that
// cannot be interrupted, such as the opening of a named pipe, which then continues until the process exits.
func RunCancelable[Result any](ctx context.Context, call func() (Result, error)) (canceled Result, _ error) {
	if ctx.Err() != nil {
		return canceled, context.Cause(ctx)
	}
	var result Result
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return canceled, context.Cause(ctx)
	}
}
