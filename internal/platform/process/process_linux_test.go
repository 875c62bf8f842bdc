package process

import (
	"errors"
	"os"
	"os/exec"
	"testing"

	"github.com/prometheus/procfs"
)

func TestPauseReturnsAfterTheChildHasStopped(t *testing.T) {
	group, err := NewGroup()
	if err != nil {
		t.Fatal(err)
	}
	defer group.Close()
	child, err := group.Start(exec.Command("sleep", "600"))
	if err != nil {
		t.Fatal(err)
	}
	observed, err := procfs.NewProc(child.PID())
	if err != nil {
		t.Fatal(err)
	}
	for range 50 {
		pauseErr := errors.Join(child.Resume(), child.Pause(), child.Pause())
		if status, err := observed.Stat(); pauseErr != nil || status.State != "T" {
			t.Fatalf("state after Pause = %q, error %v, expected T", status.State, errors.Join(pauseErr, err))
		}
	}
	group.Close()
	if err := child.Pause(); !errors.Is(err, os.ErrProcessDone) {
		t.Errorf("Pause after the exit = %v, expected %v", err, os.ErrProcessDone)
	}
}
