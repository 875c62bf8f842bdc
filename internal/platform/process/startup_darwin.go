package process

import "os/exec"

func startCommand(command *exec.Cmd) error { return command.Start() }
