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
	const reportCount = 100
	var reports strings.Builder
	for index, seconds := 0, time.Now().Unix(); index < reportCount; index++ {
		fmt.Fprintf(&reports, `{"home_city": "espoo", "driver": 1, "reported_at": %d.%06d, "is_offline": %t}`+"\n",
			seconds, index, index%2 == 1)
	}
	firstReport, _, _ := strings.Cut(reports.String(), "\n")
	for interpreter, script := range listIngestScripts(t) {
		address := startGateway(t)
		output := runProgram(t, reports.String()+firstReport, interpreter, script, "--gateway", "redis://"+address)
		expectTexts(t, output, strings.Repeat("stored\n", reportCount)+"superseded\n")
		expectTexts(t, resptest.Dial(t, address).RunCommand("EXISTS", "driver/{espoo}/1/position"), ":0")
	}
}
