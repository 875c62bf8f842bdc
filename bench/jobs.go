package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"

	"github.com/korimo/quoreg/bench/internal/results"
	"github.com/korimo/quoreg/bench/internal/scenario"
	"github.com/korimo/quoreg/internal/platform/process"
)

// runJobs runs each job on the next free element of coreSets, and returns the results in the order of jobs.
func runJobs(jobs []scenario.Job, coreSets []string) []results.Result {
	freeCoreSets, all := make(chan string, len(coreSets)), make([]results.Result, len(jobs))
	for _, cores := range coreSets {
		freeCoreSets <- cores
	}
	var tasks sync.WaitGroup
	for index, job := range jobs {
		cores := <-freeCoreSets
		fmt.Fprintf(os.Stderr, "Job %d of %d on cores %s: %v\n", index+1, len(jobs), cores, job.Key)
		tasks.Go(func() {
			result, err := runJobProcess(job, cores)
			if err != nil {
				result = results.Result{Key: job.Key, Error: err.Error()}
			}
			result.Cores = cores
			all[index] = result
			freeCoreSets <- cores
		})
	}
	tasks.Wait()
	return all
}

// runJobProcess starts a new process, so that the generator and every server it starts see only cores.
func runJobProcess(job scenario.Job, cores string) (result results.Result, err error) {
	if scenario.Scenarios[job.Scenario].NeedsRate && job.Rate == 0 {
		return result, errors.New("the throughput search found no rate that meets the latency limit: give --rate")
	}
	executable, err := os.Executable()
	if err != nil {
		return result, err
	}
	job.Cores = cores
	input, err := json.Marshal(job)
	if err != nil {
		return result, err
	}
	var output bytes.Buffer
	command := exec.Command("taskset", "--cpu-list", cores, executable, "job")
	command.Stdin, command.Stdout, command.Stderr = bytes.NewReader(input), &output, os.Stderr
	group, err := process.NewGroup()
	if err != nil {
		return result, err
	}
	defer group.Close()
	child, err := group.Start(command)
	if err != nil {
		return result, err
	}
	if err := child.Wait(); err != nil {
		return result, fmt.Errorf("%w: %s", err, command)
	}
	err = json.Unmarshal(output.Bytes(), &result)
	return result, err
}
