# F125: a signal does not cancel a command that a pipe blocks

Found by a model acting as an independent tester. After SIGTERM, `backup -`, `scan` and `restore --print` kept waiting for the
reader of stdout, and `restore` and `import` for the writer of a named pipe.

## Cause

A signal only cancels a context, which no blocking `write` or `open` observes.

## Fix

`process.RunCancelable` makes such a call on another goroutine, and returns when the context ends. It covers those five
commands, and the configuration files of all commands and servers. Any other command that is still running 5 s after the
signal exits with 1. `demo` and `bench` may need longer to check histories and to remove a cluster, so they do that only
while stdout or stderr is blocked. Servers queue their logs, and drain as before.

Tests: `cli.TestF125SignalCancelsACommandThatAPipeBlocks` and `TestF125OpeningAPipeWithoutAWriterIsCanceled`.
