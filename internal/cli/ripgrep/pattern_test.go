package ripgrep

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConditionsOfPatternsAndGlobs(t *testing.T) {
	for line, expected := range map[string]condition{
		`func\s+NewReader`:      {{"func", "NewReader"}},
		`(Read|Write)Deadline`:  {{"Read", "Deadline"}, {"Write", "Deadline"}},
		`abcd?efg+hij{0,2}`:     {{"abc", "efg"}},
		`-F a.b(c`:              {{"a.b(c"}},
		`-e one -etwo`:          {{"one"}, {"two"}},
		`café`:                  {{"café"}},
		`-i café`:               {{"caf"}},
		`-e (?i)one -e café`:    {{"one"}, {"caf"}},
		`one|t`:                 nil,
		`(one)?`:                nil,
		`[^]one]`:               nil,
		`[a[b]one]`:             nil,
		`(?x)one#two`:           nil,
		`one\b{start}`:          nil,
		`-w one)|(two`:          nil,
		`--files -g *.{go,c}`:   {{".go/"}, {".c/"}},
		`--files -g /src/**/ab`: {{"src", "ab/"}},
		`--files -g !vendor`:    nil,
		`--files -g #comment`:   nil,
		`--files -g [abc]def`:   nil,
	} {
		v, err := parseArguments(strings.Fields(line))
		require.NoError(t, err, line)
		require.Equal(t, expected, requireBoth(deriveContentCondition(v), derivePathCondition(v, true)), line)
	}
}

func TestFlagsThatShowOtherFilesAreRejected(t *testing.T) {
	for _, flags := range []string{
		"-v", "-nv", "--files-without-match", "--include-zero", "--passthru", "--stats", "-E latin1", "-P", "-z", "-L",
		"--pre cat", "--null-data", "--no-hidden", "--ignore-file other", "-f patterns", "--debug",
		"-e=one", "--hidden=x", "--files -l", "-g -x", "--no-fixed-strings", "--engine pcre2",
	} {
		_, err := parseArguments(append(strings.Fields(flags), "pattern"))
		require.Error(t, err, flags)
	}
}

// getCaseCount returns defaultCount times TINE_TEST_SEARCH_FACTOR, which makes a longer campaign of a test.
func getCaseCount(defaultCount int) int {
	factor, _ := strconv.Atoi(os.Getenv("TINE_TEST_SEARCH_FACTOR"))
	return defaultCount * max(factor, 1)
}

func chooseElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

func joinRandomElements(random *rand.Rand, count int, elements []string) (joined string) {
	for range count {
		joined += chooseElement(random, elements...)
	}
	return joined
}

func TestEveryMatchingLineSatisfiesTheCondition(t *testing.T) {
	t.Parallel()
	program, err := FindProgram()
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(1, 1))
	words := []string{"abc", "ABC", "ab", "c", "bca", "éab", "Éab", "漢", " ", "]", "-", ".", "{2}", "2", "<", "&"}
	var lines []string
	for range 3000 {
		lines = append(lines, joinRandomElements(random, 1+random.IntN(5), words))
	}
	path := filepath.Join(t.TempDir(), "lines")
	require.NoError(t, os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600))
	tokens := slices.Concat(words, words[:7], words[:7], strings.Fields(`( ) (?: (?i) (?-u) (?x) (?P<n> | | ? * +
		{0} {1,} {01} {,2} {2,3}? [ [^ [a-c] []a] [^]a] [[:alpha:]] [a&&b] [a[b]] [\]] \b \B \< \b{end} \w \s \. \-
		\x61 \x{61} \pL \p{Lu} \u0061 \ ^ $ # (abc|bca) (ab)? (?i:éab)`))
	matchingCount := 0
	for checkedCount := 0; checkedCount < getCaseCount(200); {
		arguments := []string{chooseElement(random, "-s", "-s", "-i", "-S", "-F", "-w", "-x")}
		for range chooseElement(random, 1, 1, 1, 2) {
			arguments = append(arguments, "-e", joinRandomElements(random, 1+random.IntN(5), tokens))
		}
		v, err := parseArguments(arguments)
		if err != nil || deriveContentCondition(v) == nil {
			continue
		}
		required := deriveContentCondition(v)
		checkedCount++
		printed, _ := exec.Command(program, append(arguments, "--no-config", path)...).Output()
		for line := range strings.Lines(string(printed)) {
			lacksLiteral := func(literal string) bool { return !strings.Contains(foldASCII(line), foldASCII(literal)) }
			isSatisfied := func(term []string) bool { return !slices.ContainsFunc(term, lacksLiteral) }
			if !slices.ContainsFunc(required, isSatisfied) {
				t.Fatalf("%q matches %q, which does not satisfy %q", arguments, line, required)
			}
		}
		matchingCount += min(len(printed), 1)
	}
	require.Greater(t, matchingCount, getCaseCount(200)/4)
}

var foldASCII = strings.NewReplacer("A", "a", "B", "b", "C", "c").Replace
