package deployment

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
	"github.com/korimo/quoreg/internal/bench/loadgen/target"
)

// StartEtcd is a Starter for five members with linearizable reads. Compaction is off, which favors etcd.
func StartEtcd(ctx context.Context, d *Deployment, options Options) error {
	if options.ShardCount > 0 {
		return d.startShards(ctx, StartEtcd, options)
	}
	clientAddresses, clientErr := d.reserveAddresses()
	peerAddresses, peerErr := d.reserveAddresses()
	files, clientTLS, certificateErr := d.createCertificates(options)
	if err := errors.Join(clientErr, peerErr, certificateErr); err != nil {
		return err
	}
	scheme, tlsArguments := "http://", []string(nil)
	if options.TLS {
		scheme = "https://"
		for _, prefix := range []string{"--", "--peer-"} {
			tlsArguments = append(tlsArguments, prefix+"cert-file", files.Certificate, prefix+"key-file", files.Key,
				prefix+"trusted-ca-file", files.CA, prefix+"client-cert-auth")
		}
	}
	var members []string
	var clients []*clientv3.Client
	for index := range replicaCount {
		client, err := clientv3.New(clientv3.Config{
			Endpoints: clientAddresses[index : index+1], Logger: zap.NewNop(), MaxCallSendMsgSize: 10 << 20,
			TLS: clientTLS,
		})
		if err != nil {
			return err
		}
		members = append(members, fmt.Sprintf("member%d=%s%s", index, scheme, peerAddresses[index]))
		clients = append(clients, client)
		d.cleanups = append(d.cleanups, func() { client.Close() })
	}
	d.GetTarget = func(options TargetOptions) target.Target {
		if options.AvoidsPausedLeaders {
			return etcdTarget{clients[pausedReplicaCount]}
		}
		return etcdTarget{clients[0]}
	}
	buildArguments := func(index int) []string {
		clientURL, peerURL := scheme+clientAddresses[index], scheme+peerAddresses[index]
		return append([]string{
			"--name", fmt.Sprint("member", index), "--initial-cluster", strings.Join(members, ","),
			"--log-level", "error",
			"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
			"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL,
			"--max-txn-ops", "10000", "--max-request-bytes", "10000000", "--quota-backend-bytes", "8000000000",
		}, tlsArguments...)
	}
	return d.startReplicas(ctx, options, buildArguments, func(ctx context.Context) error {
		for index, client := range clients {
			if status, err := client.Status(ctx, clientAddresses[index]); err != nil {
				return err
			} else if pids := d.ListPIDs(); status.Leader == status.Header.MemberId {
				clients[0], clients[index], pids[0], pids[index] = client, clients[0], pids[index], pids[0]
				return nil
			}
		}
		return errors.New("no member is the leader")
	})
}

// etcdTarget is also its own session. A request for several names is one transaction.
type etcdTarget struct{ client *clientv3.Client }

func (e etcdTarget) OpenSession(context.Context, int) (target.Session, error) { return e, nil }
func (etcdTarget) GetClientStats() report.ClientStats                         { return report.ClientStats{} }
func (etcdTarget) Close()                                                     {}

func (e etcdTarget) sendOperations(operations []clientv3.Op) (clientv3.OpResponse, error) {
	ctx, cancel := context.WithTimeout(context.Background(), operationTimeout)
	defer cancel()
	if len(operations) == 1 {
		return e.client.Do(ctx, operations[0])
	}
	return e.client.Do(ctx, clientv3.OpTxn(nil, operations, nil))
}

func (e etcdTarget) Read(names []string) []quoreg.Result {
	operations, results := make([]clientv3.Op, len(names)), make([]quoreg.Result, len(names))
	for index, name := range names {
		operations[index] = clientv3.OpGet(name)
	}
	response, err := e.sendOperations(operations)
	if err != nil {
		return slices.Repeat([]quoreg.Result{{Err: err}}, len(names))
	}
	for index := range results {
		found := response.Get()
		if found == nil {
			found = (*clientv3.GetResponse)(response.Txn().Responses[index].GetResponseRange())
		}
		if len(found.Kvs) == 0 {
			results[index].Err = quoreg.ErrNotFound
		} else {
			results[index].Value = found.Kvs[0].Value
		}
	}
	return results
}

func (e etcdTarget) Write(entries []quoreg.Entry) []error {
	operations := make([]clientv3.Op, len(entries))
	for index, entry := range entries {
		operations[index] = clientv3.OpPut(entry.Name, string(entry.Value))
	}
	_, err := e.sendOperations(operations)
	return slices.Repeat([]error{err}, len(entries))
}
