package cli

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

const repositoryRoot = "../../.."

var (
	codeBlockPattern  = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	inlineCodePattern = regexp.MustCompile("`[^`\n]+`")
	linkPattern       = regexp.MustCompile(`\]\(([^):]+)\)`)
	headingPattern    = regexp.MustCompile(`(?m)^#+ (.*)$`)
	// anchorOmitPattern matches the characters that GitHub omits from the anchor of a heading.
	anchorOmitPattern = regexp.MustCompile(`[^\p{L}\p{N}_ -]`)
	// commandPattern captures the arguments of a command line, up to a comment or shell operator.
	commandPattern = regexp.MustCompile("(?m)(?:^|[` /])fedledger ([a-z][^`\n#|>&;]*)")
)

// readPages returns the text of every Markdown file by path, except in hidden directories.
func readPages(t *testing.T) map[string]string {
	t.Helper()
	pages := map[string]string{}
	testutil.RequireNoError(t, filepath.WalkDir(repositoryRoot, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && path != repositoryRoot && strings.HasPrefix(entry.Name(), "."):
			return filepath.SkipDir
		case filepath.Ext(path) != ".md":
			return nil
		}
		text, err := os.ReadFile(path)
		pages[path] = string(text)
		return err
	}))
	return pages
}

func listAnchors(page string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(page, ""), -1) {
		anchors = append(anchors, strings.ReplaceAll(anchorOmitPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func TestManualLinksResolve(t *testing.T) {
	pages, linkCount := readPages(t), 0
	for path, page := range pages {
		prose := inlineCodePattern.ReplaceAllString(codeBlockPattern.ReplaceAllString(page, ""), "")
		for _, link := range linkPattern.FindAllStringSubmatch(prose, -1) {
			linkCount++
			relativePath, anchor, hasAnchor := strings.Cut(link[1], "#")
			targetPath := path
			if relativePath != "" {
				targetPath = filepath.Join(filepath.Dir(path), relativePath)
			}
			if _, err := os.Stat(targetPath); err != nil {
				t.Errorf("%s: link %s: %v", path, link[1], err)
			} else if hasAnchor && !slices.Contains(listAnchors(pages[targetPath]), anchor) {
				t.Errorf("%s: link %s names no heading", path, link[1])
			}
		}
	}
	if linkCount == 0 {
		t.Error("the manual has no links")
	}
}

func TestManualCommandsAndFlagsExist(t *testing.T) {
	root, commandCount := newRootCommand(), 0
	for path, page := range readPages(t) {
		code := codeBlockPattern.FindAllString(page, -1)
		code = append(code, inlineCodePattern.FindAllString(codeBlockPattern.ReplaceAllString(page, ""), -1)...)
		for _, match := range commandPattern.FindAllStringSubmatch(strings.ReplaceAll(strings.Join(code, "\n"), "\\\n", ""), -1) {
			commandCount++
			words := strings.Fields(strings.NewReplacer("[", "", "]", "").Replace(match[1]))
			command, rest, _ := root.Find(words)
			if hasArguments := strings.Contains(command.Use, " "); command.HasSubCommands() && !hasArguments && len(rest) > 0 && !strings.HasPrefix(rest[0], "-") {
				t.Errorf("%s: %q has no subcommand %q", path, command.CommandPath(), rest[0])
			}
			command.InitDefaultHelpFlag()
			for _, word := range rest {
				word, _, _ = strings.Cut(word, "=")
				if name, isFlag := strings.CutPrefix(word, "--"); isFlag && command.Flag(name) == nil {
					t.Errorf("%s: %q has no flag %s", path, command.CommandPath(), word)
				}
			}
		}
	}
	if commandCount == 0 {
		t.Error("the manual has no commands")
	}
}
