//go:build clients

package clients

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
)

func TestF53IngestExamplesOrderDeletesWithinOneMillisecond(t *testing.T) {
	const reportCount, name = 100, "driver/{espoo}/1/position"
	var reports strings.Builder
	seconds := time.Now().Unix()
	for index := range reportCount {
		fmt.Fprintf(&reports, `{"home_city": "espoo", "driver": 1, "reported_at": %d.%06d, "is_offline": %t}`+"\n",
			seconds, index, index%2 == 1)
	}
	firstReport, _, _ := strings.Cut(reports.String(), "\n")
	laterReport := fmt.Sprintf(`{"home_city": "espoo", "driver": 1, "reported_at": %d.%06d}`, seconds, reportCount)
	for interpreter, script := range listIngestScripts(t) {
		address := startGateway(t)
		output := runProgram(t, reports.String()+firstReport, interpreter, script, "--gateway", "redis://"+address)
		expectTexts(t, output, strings.Repeat("stored\n", reportCount)+"superseded\n")
		client := resptest.Dial(t, address)
		expectTexts(t, client.RunCommand("EXISTS", name), ":0")
		runProgram(t, laterReport, interpreter, script, "--gateway", "redis://"+address)
		expectTexts(t, client.RunCommand("EXISTS", name), ":1")
	}
}
