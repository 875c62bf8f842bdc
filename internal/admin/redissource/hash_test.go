package redissource

import "testing"

func TestOnlyEvidenceRulesOutExpiringFields(t *testing.T) {
	type fields = map[string]string
	valkey := func(version string) fields {
		return fields{"redis_version": "7.2.4", "server_name": "valkey", "valkey_version": version}
	}
	for _, testCase := range []struct {
		info     serverInfo
		expected bool
	}{
		{serverInfo{}, true},
		{serverInfo{"Server": {"redis_version": "6.2.14"}, "Keyspace": {"db1": "keys=1,expires=0"}}, false},
		{serverInfo{"Server": {"redis_version": "7.2.4"}}, false},
		{serverInfo{"Server": {"redis_version": "7.4.0"}}, true},
		{serverInfo{"Server": {"redis_version": "10.0.0"}}, true},
		{serverInfo{"Server": valkey("8.1.0")}, false},
		{serverInfo{"Server": valkey("9.0.0")}, true},
		{serverInfo{"Keyspace": {"db0": "keys=1,subexpiry=1", "db1": "keys=1,subexpiry=0"}}, false},
		{serverInfo{"Keyspace": {"db1": "keys=1,subexpiry=1"}}, true},
		{serverInfo{"Keyspace": {"db1": "keys=1,subexpiry=0"}, "Stats": {"expired_subkeys": "1"}}, true},
	} {
		if actual := testCase.info.mayHaveExpiringFields(1); actual != testCase.expected {
			t.Errorf("mayHaveExpiringFields(1) = %t for %v, expected %t", actual, testCase.info, testCase.expected)
		}
	}
}
