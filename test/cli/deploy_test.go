package cli_test

import (
	"os"
	"regexp"
	"testing"

	"github.com/korimo/quoreg/internal/testing/testkit"
)

// This test only guards the settings. deploy/README.md says how their effect was checked.
func TestF41ManifestsLimitEveryRestart(t *testing.T) {
	for fileName, patterns := range map[string][]string{
		"nodes.yaml": {
			`updateStrategy: \{type: OnDelete`, `(?s)PodDisruptionBudget.*maxUnavailable: 1\n`,
			`(?s)readinessProbe:.*initialDelaySeconds: [6-9]\d`, `whenUnsatisfiable: DoNotSchedule`, `replicas: 5\n`,
		},
		"gateway.yaml": {`(?s)PodDisruptionBudget.*maxUnavailable: 1\n`, `preStop:`, `maxUnavailable: 0`},
	} {
		manifest, err := os.ReadFile("../../deploy/kubernetes/" + fileName)
		testkit.RequireNoError(t, err)
		for _, pattern := range patterns {
			if !regexp.MustCompile(pattern).Match(manifest) {
				t.Errorf("%s does not match %s", fileName, pattern)
			}
		}
	}
}
