package redissource

import "testing"

func TestClusterNodeIsRecognizedByAnyField(t *testing.T) {
	for _, testCase := range []struct {
		info     serverInfo
		expected bool
	}{
		{serverInfo{"Server": {"redis_mode": "standalone"}, "Cluster": {"cluster_enabled": "0"}}, false},
		{serverInfo{"Cluster": {"cluster_enabled": "1"}}, true},
		{serverInfo{"Server": {"redis_mode": "cluster"}}, true},
		{serverInfo{"Server": {"server_mode": "cluster"}}, true},
		{serverInfo{"Server": {"server_name": "quoreg"}, "Cluster": {"cluster_enabled": "1"}}, false},
	} {
		if actual := testCase.info.isClusterNode(); actual != testCase.expected {
			t.Errorf("isClusterNode() = %t for %v, expected %t", actual, testCase.info, testCase.expected)
		}
	}
}
