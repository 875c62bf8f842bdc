package pubsub

import (
	"fmt"

	"github.com/korimo/quoreg/internal/gateway/acl"
)

var (
	getCommand        = acl.MustFindCommand("get")
	scanCommand       = acl.MustFindCommand("scan")
	subscribeCommand  = acl.MustFindCommand("subscribe")
	psubscribeCommand = acl.MustFindCommand("psubscribe")
)

// PermissionError is the error for a subscription to which a user has no right. Its text is the refused action.
type PermissionError string

func (e PermissionError) Error() string { return string(e) }

// checkRights refuses a subscription to text that could never send user a message about a name.
func checkRights(user *acl.User, command *acl.Command, text string, selected topic) error {
	switch {
	case !user.CanRun(command):
		return PermissionError(fmt.Sprintf("run the '%s' command, which needs %s", command.Name, command.GetRule()))
	case selected == topic{}:
	case selected.name != "":
		if !user.CanAccess(getCommand, selected.name) {
			return PermissionError(fmt.Sprintf("subscribe to %.128q, which needs GET of that key", text))
		}
	case !user.MayAccessPrefix(getCommand, selected.getPrefix()),
		!user.MayAccessPrefix(scanCommand, selected.getPrefix()):
		return PermissionError(fmt.Sprintf("subscribe to %.128q, which needs GET and SCAN of a matching key", text))
	}
	return nil
}

// canDiscover reports whether user may learn of name from a subscription that does not contain it, as SCAN would.
func canDiscover(user *acl.User, name string) bool {
	return user.CanAccess(getCommand, name) && user.CanAccess(scanCommand, name)
}
