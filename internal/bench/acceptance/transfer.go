package acceptance

import (
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// measureTransferRatio returns the value of report.Fault.TransferRatio for this machine's members of killedZones.
func (m *machine) measureTransferRatio() (ratio float64, err error) {
	pool := rpc.NewPool(platform.System{}, transport.Dialer{TLS: m.credentials.ClientConfig()})
	defer pool.Close()
	for _, host := range m.listLocalHosts(killedZones...) {
		for _, address := range host.members.listAddresses() {
			reply, err := rpc.Call(rpc.Endpoint{Peer: pool.GetPeer(address)}, wire.GetStatus, wire.Empty{}, nil)
			if err != nil {
				return 0, err
			}
			ratio = max(ratio, float64(reply.Message.RecoveryReceivedBytes)/float64(max(reply.Message.RecordBytes, 1)))
		}
	}
	return ratio, nil
}
