package main

import (
	"os"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
)

// runWithProgressBar runs task, and shows the fraction that it reports on stderr if that is a terminal.
func runWithProgressBar[Result any](
	label string, task func(onProgress func(fraction float64)) (Result, error),
) (Result, error) {
	const total = 10_000
	container := mpb.New(mpb.WithOutput(os.Stderr), mpb.WithWidth(40))
	bar := container.AddBar(total, mpb.PrependDecorators(decor.Name(label)),
		mpb.AppendDecorators(decor.Percentage(), decor.Elapsed(decor.ET_STYLE_GO, decor.WCSyncSpace)))
	defer container.Wait()
	defer bar.Abort(true)
	return task(func(fraction float64) { bar.SetCurrent(min(int64(fraction*total), total-1)) })
}
