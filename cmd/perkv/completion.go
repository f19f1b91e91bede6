package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// completionScripts pass the words before the cursor to `perkv list-completions`, so they never become outdated.
// Without a candidate they complete file names.
var completionScripts = map[string]string{
	"bash": `_perkv() {
  COMPREPLY=($(compgen -W "$(perkv list-completions -- "${COMP_WORDS[@]:1:COMP_CWORD-1}" 2>/dev/null | cut -f1)" \
    -- "${COMP_WORDS[COMP_CWORD]}"))
}
complete -o default -F _perkv perkv
`,
	"zsh": `#compdef perkv
_perkv() {
  local -a candidates
  candidates=(${(f)"$(perkv list-completions -- "${(@)words[2,CURRENT-1]}" 2>/dev/null)"})
  candidates=("${(@)candidates/$'\t'/:}")
  _describe perkv candidates || _files
}
if [[ $funcstack[1] == _perkv ]]; then _perkv "$@"; else compdef _perkv perkv; fi
`,
	"fish": `function __perkv_list_completions
  set -l words (commandline -opc)
  perkv list-completions -- $words[2..] 2>/dev/null | string match --entire ''
  or __fish_complete_path (commandline -ct)
end
complete --command perkv --no-files --arguments '(__perkv_list_completions)'
`,
}

type completionCommand struct {
	Shell string `arg:"" enum:"bash,zsh,fish" help:"bash, zsh or fish."`
}

func (c *completionCommand) Run() error {
	_, err := fmt.Print(completionScripts[c.Shell])
	return err
}

type listCompletionsCommand struct {
	Words []bytesArgument `arg:"" optional:"" help:"The arguments before the cursor."`
}

// Run prints each candidate for the next argument on one line, with its description after a tab.
func (c *listCompletionsCommand) Run(parsed *kong.Context) error {
	command := parsed.Model.Node
	var words []string
	for _, argument := range c.Words {
		word := string(argument.data)
		words = append(words, word)
		index := slices.IndexFunc(command.Children, func(child *kong.Node) bool { return child.Name == word })
		if index >= 0 {
			command = command.Children[index]
		}
	}
	for _, candidate := range listCandidates(command, words) {
		fmt.Println(candidate)
	}
	return nil
}

func listCandidates(command *kong.Node, words []string) (candidates []string) {
	if len(words) > 0 && words[len(words)-1] == "=" { // bash makes the equals sign of --flag=value a word.
		words = words[:len(words)-1]
	}
	for _, flag := range slices.Concat(command.AllFlags(true)...) {
		if len(words) > 0 && words[len(words)-1] == "--"+flag.Name && !flag.IsBool() {
			return listEnumValues(flag.Value)
		}
		candidates = append(candidates, "--"+flag.Name+"\t"+flag.Help)
		if flag.Tag.Negatable != "" {
			candidates = append(candidates, "--no-"+flag.Name)
		}
	}
	for _, child := range command.Children {
		if !child.Hidden {
			candidates = append(candidates, child.Name+"\t"+child.Help)
		}
	}
	for _, argument := range command.Positional {
		candidates = append(candidates, listEnumValues(argument)...)
	}
	return candidates
}

func listEnumValues(value *kong.Value) []string {
	return strings.FieldsFunc(value.Enum, func(character rune) bool { return character == ',' })
}
