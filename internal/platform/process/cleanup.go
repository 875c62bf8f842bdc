package process

// RegisterCleanup makes a shell run script, with arguments as $1 and up, when run is called or when this process
// exits, even by SIGKILL. run must stay referenced until then.
func RegisterCleanup(script string, arguments ...string) (run func(), err error) {
	cleaner, err := startWatchdog(script, arguments...)
	if err != nil {
		return nil, err
	}
	return cleaner.runScript, nil
}
