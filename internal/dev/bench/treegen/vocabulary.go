package treegen

import (
	"strings"
	"sync"
)

const (
	commonWords = `get set data name value type error request config result index test client context file key
		list state size count item path user event message service node time handler buffer response create update
		status option info table field string query cache token stream update reader writer entry model view task
		server session record batch object source target format parse build check load store queue range limit filter
		account order payment policy metric trace schema route proxy plugin engine manager factory provider worker
		header body offset length version label group member role scope region zone cluster shard replica image
		layout render widget button window frame input output default internal remote local shared base core util
		address channel socket packet signal timer retry timeout lock pool graph edge vector matrix report search`
	commentWords = `the a is of to and in that for if it be returns this with not or by an are as on when from must
		will we can all which no use should only at may each any used has its so given than but set does new same`
	syllables = `ab ac ad al am an ap ar as at ba be bi bo ca ce ch ci co cu da de di do du ec ed el em en er es ex
		fa fe fi fo ga ge gi gr ha he hi ic id il im in io is it ke la le li lo lu ma me mi mo mu na ne ni no nt ob ol
		om on op or ou pa pe pi pl po pr qu ra re ri ro ru sa se sh si so sp st su ta te th ti to tr ty ul un ur va ve
		vi wa we ze`
	vocabularySize = 32767
)

var (
	stopWords      = strings.Fields(commentWords)
	topDirectories = strings.Fields(
		"services libs apps platform third_party tools infra frontend data mobile ml proto docs",
	)
	subdirectories = strings.Fields(
		"src internal test api testdata lib impl model util config cmd components generated fixtures v1",
	)
	nameSuffixes    = []string{"", "", "", "", "", "_test", "_test", "_util"}
	otherExtensions = []string{".json", ".yaml", ".md", ".proto", ".txt", ".bazel", ".sql"}
)

// getWords returns the vocabulary, most frequent word first: programming terms, then pronounceable invented words.
var getWords = sync.OnceValue(func() []string {
	words := strings.Fields(commonWords)
	parts := strings.Fields(syllables)
	r := newRandom(1)
	for len(words) < vocabularySize {
		word := drawElement(&r, parts)
		for range 1 + r.drawIndex(3) {
			word += drawElement(&r, parts)
		}
		words = append(words, word)
	}
	return words
})

// appendIdentifier appends one to three words, joined by separator or, if that is 0, in camel case.
func appendIdentifier(text []byte, r *random, separator byte) []byte {
	words := getWords()
	for index := range 1 + (1+r.drawIndex(4))/2 {
		if index > 0 && separator != 0 {
			text = append(text, separator)
		}
		start := len(text)
		text = append(text, drawSkewedElement(r, words)...)
		if index > 0 && separator == 0 {
			text[start] -= 'a' - 'A'
		}
	}
	return text
}

// language holds the statement templates of one kind of source file.
// In a template, $ is an identifier, # a number and ~ a run of prose.
type language struct {
	extension string
	comment   string
	separator byte
	templates []string
}

var languages = []language{
	{".go", "// ", 0, []string{
		"\t$ := $.$($, $)\n", "\t// ~\n", "\tif err != nil {\n\t\treturn nil, err\n\t}\n", "\t\t$: $,\n", "\t$.$ = $\n",
		"}\n\n// $ ~\nfunc ($ *$) $(ctx context.Context, $ $) error {\n", "\treturn $, nil\n",
		"\tfor _, $ := range $ {\n\t\t$ = append($, $)\n\t}\n", "\tif $ == # {\n\t\t$.$()\n\t}\n",
		"\t\treturn fmt.Errorf(\"~: %w\", err)\n", "}\n\ntype $ struct {\n\t$ string\n\t$ int64\n",
		"\tcase $:\n\t\t$ = #\n",
	}},
	{".ts", "// ", 0, []string{
		"  const $ = await $.$($);\n", "  // ~\n", "    $: $,\n", "  if (!$) {\n    return undefined;\n  }\n",
		"}\n\nexport function $($: $, $: string): $ {\n", "import { $, $ } from './$';\n", "  this.$ = $;\n",
		"  expect($.$).toEqual(#);\n", "  return $.map(($) => $.$);\n", "    throw new Error('~');\n",
	}},
	{".java", "// ", 0, []string{
		"        $ $ = $.$($);\n", "        // ~\n", "    }\n\n    @Override\n    public $ $($ $) {\n",
		"        return this.$;\n",
		"    /**\n     * ~\n     * @param $ ~\n     */\n", "import com.example.$.$.$;\n",
		"    private static final int $ = #;\n",
		"        if ($ == null) {\n            throw new IllegalStateException(\"~\");\n        }\n",
		"        assertEquals(#, $.$());\n",
	}},
	{".py", "# ", '_', []string{
		"        $ = self.$($, $)\n", "        # ~\n", "\n    def $(self, $, $=None):\n        \"\"\"~\"\"\"\n",
		"        return $\n",
		"        if $ is None:\n            raise ValueError(\"~\")\n", "from $.$ import $\n", "        self.$ = #\n",
		"        for $ in $:\n            $.append($)\n", "\n\nclass $($):\n",
	}},
	{".cc", "// ", '_', []string{
		"  $->$($, &$);\n", "  // ~\n", "  const auto& $ = $.$();\n", "}\n\nStatus $::$(const $& $, size_t $) {\n",
		"  if ($ < #) {\n    return $;\n  }\n", "#include \"$/$.h\"\n",
		"  for (int i = 0; i < $; ++i) {\n    $[i] = $;\n  }\n",
		"  CHECK($ != nullptr) << \"~\";\n",
	}},
}

// dataLanguage is the content of configuration, documentation and fixture files.
var dataLanguage = language{".json", "# ", '_', []string{
	"    \"$\": \"$\",\n", "    \"$\": #,\n", "  },\n  {\n    \"$\": [#, #],\n", "    \"$\": \"~\",\n",
	"    \"$\": true,\n", "~\n",
}}
