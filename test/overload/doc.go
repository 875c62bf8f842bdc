// Package overload has a benchmark that offers a cluster on two cores a multiple of its capacity. It needs Linux, four
// cores, user namespaces, and the commands ip, tc and taskset:
//
//	go test ./test/overload -bench . -v -args -factors 2,10 -clients 150 -link-mbit 200
package overload
