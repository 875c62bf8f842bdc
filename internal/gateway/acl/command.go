package acl

import (
	"cmp"
	_ "embed" // It is needed for go:embed.
	"slices"
	"strings"
)

//go:embed commands.txt
var commandList string

// Command is a command or a subcommand of Valkey. Rules may also name those that the gateway does not support.
type Command struct {
	Name string // Name has the form "client|list" for a subcommand.

	index          int // index is the index of the command in selector.isPermitted.
	categories     []string
	hasSubcommands bool
	isRead         bool
	isWrite        bool
	// readsOnlyMetadata is true if a pattern for writing also permits the command.
	readsOnlyMetadata bool
}

var commandsByName = parseCommandList()

func parseCommandList() map[string]*Command {
	byName := make(map[string]*Command)
	_, lines, _ := strings.Cut(commandList, "\n") // The first line is a comment.
	for line := range strings.Lines(lines) {
		categoryList, names, _ := strings.Cut(line, ":")
		categories := append(strings.Fields(categoryList), "@all")
		for name := range strings.FieldsSeq(names) {
			byName[name] = &Command{
				Name: name, index: len(byName), categories: categories,
				isRead: slices.Contains(categories, "@read"), isWrite: slices.Contains(categories, "@write"),
			}
		}
	}
	for name := range byName {
		if parent, _, isSubcommand := strings.Cut(name, "|"); isSubcommand {
			byName[parent].hasSubcommands = true
		}
	}
	for _, name := range []string{"exists", "strlen", "type"} {
		byName[name].readsOnlyMetadata = true
	}
	for name, equivalent := range equivalentCommands {
		command := *byName[equivalent]
		command.Name, command.index = name, len(byName)
		byName[name] = &command
	}
	return byName
}

// equivalentCommands maps each command of quoreg to the one of Valkey whose rules also apply to it.
var equivalentCommands = map[string]string{
	"quoreg.setat": "set", "quoreg.create": "set", "quoreg.delat": "del", "quoreg.lookup": "exists",
	"quoreg.getat": "get",
}

// MustFindCommand returns the command with the lowercase name, and panics if there is none.
func MustFindCommand(name string) *Command {
	command := commandsByName[name]
	if command == nil {
		panic("acl: " + name + " is neither in commands.txt nor in equivalentCommands")
	}
	return command
}

// ResolveSubcommand returns the subcommand of c that arguments begin with, or else c. It accepts every spelling that
// strings.ToUpper, strings.ToLower or strings.EqualFold equates with a subcommand, such as U+017F for "s".
func (c *Command) ResolveSubcommand(arguments [][]byte) *Command {
	if !c.hasSubcommands || len(arguments) == 0 {
		return c
	}
	return cmp.Or(commandsByName[c.Name+"|"+strings.ToLower(strings.ToUpper(string(arguments[0])))], c)
}

// GetRule returns a rule that grants c.
func (c *Command) GetRule() string {
	for _, category := range []string{"@read", "@write", "@admin"} {
		if c.belongsTo(category) {
			return "+" + category
		}
	}
	return "+" + c.Name
}

// belongsTo reports whether a rule for target, which is a command or a category, applies to c.
func (c *Command) belongsTo(target string) bool {
	parent, _, _ := strings.Cut(c.Name, "|")
	equivalent, hasEquivalent := equivalentCommands[c.Name]
	return c.Name == target || parent == target || (hasEquivalent && equivalent == target) ||
		slices.Contains(c.categories, target)
}
