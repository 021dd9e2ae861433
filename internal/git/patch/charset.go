package patch

import (
	"bufio"
	"cmp"
	"encoding/hex"
	"io"
	"regexp"
	"strings"
	"sync"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/korean"
	"golang.org/x/text/encoding/simplifiedchinese"
	"golang.org/x/text/encoding/traditionalchinese"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/encoding/unicode/utf32"
	"golang.org/x/text/transform"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// git converts working-tree-encoding with iconv. The tables of x/text are those of web browsers, which differ. So a
// charset here accepts only the codes that glibc decodes in the same way, and that both glibc and GNU libiconv encode
// back to the same bytes.

const (
	// maxCodeLength is the length of the longest accepted code, in EUC-JP.
	maxCodeLength = 3
	// maxMarkLength is the length of the byte order mark of UTF-32.
	maxMarkLength = 4
	// big5Extensions matches the codes that x/text adds to Big5.
	big5Extensions = "^([89]|a0|a3[c-e]|c6[a-f]|c[78]|f9[ef]|f[a-e])"
)

// charset is one value of working-tree-encoding.
type charset struct {
	// names has the spellings that iconv knows, in upper case and separated by spaces.
	names    string
	encoding encoding.Encoding
	// isUnicode marks UTF-16 and UTF-32.
	isUnicode bool
	// byMark replaces encoding if git writes a byte order mark. It has the encoding that each accepted mark selects.
	byMark map[string]encoding.Encoding
	// rejected, if set, is a regular expression for the codes that are left out, in hexadecimal.
	rejected string
	// replacements has the character of iconv for each one of encoding that differs.
	replacements map[rune]rune

	// characters has the character of each accepted code. getCharacters builds it once.
	characters map[string]rune
	once       sync.Once
}

var (
	littleEndianUTF16 = unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM)
	bigEndianUTF16    = unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM)
	littleEndianUTF32 = utf32.UTF32(utf32.LittleEndian, utf32.IgnoreBOM)
	bigEndianUTF32    = utf32.UTF32(utf32.BigEndian, utf32.IgnoreBOM)
)

var charsets = []*charset{
	// git writes these two in the byte order of its iconv, whichever the file had.
	{
		names: "UTF-16 UTF16", isUnicode: true,
		byMark: map[string]encoding.Encoding{"\xff\xfe": littleEndianUTF16, "\xfe\xff": bigEndianUTF16},
	},
	{
		names: "UTF-32 UTF32", isUnicode: true,
		byMark: map[string]encoding.Encoding{"\xff\xfe\x00\x00": littleEndianUTF32, "\x00\x00\xfe\xff": bigEndianUTF32},
	},
	{
		names: "UTF-16LE-BOM UTF16LE-BOM", isUnicode: true,
		byMark: map[string]encoding.Encoding{"\xff\xfe": littleEndianUTF16},
	},
	{
		names: "UTF-16BE-BOM UTF16BE-BOM", isUnicode: true,
		byMark: map[string]encoding.Encoding{"\xfe\xff": bigEndianUTF16},
	},
	{names: "UTF-16LE UTF16LE", encoding: littleEndianUTF16, isUnicode: true},
	{names: "UTF-16BE UTF16BE", encoding: bigEndianUTF16, isUnicode: true},
	{names: "UTF-32LE UTF32LE", encoding: littleEndianUTF32, isUnicode: true},
	{names: "UTF-32BE UTF32BE", encoding: bigEndianUTF32, isUnicode: true},

	{names: "US-ASCII ASCII", encoding: charmap.ISO8859_1, rejected: "^[89a-f]"},
	{names: "ISO-8859-1 ISO8859-1 ISO_8859-1 LATIN1 LATIN-1", encoding: charmap.ISO8859_1},
	{names: "ISO-8859-2 ISO8859-2 ISO_8859-2 LATIN2", encoding: charmap.ISO8859_2},
	{names: "ISO-8859-3 ISO8859-3 ISO_8859-3 LATIN3", encoding: charmap.ISO8859_3},
	{names: "ISO-8859-4 ISO8859-4 ISO_8859-4 LATIN4", encoding: charmap.ISO8859_4},
	{names: "ISO-8859-5 ISO8859-5 ISO_8859-5", encoding: charmap.ISO8859_5},
	{names: "ISO-8859-6 ISO8859-6 ISO_8859-6", encoding: charmap.ISO8859_6},
	{names: "ISO-8859-7 ISO8859-7 ISO_8859-7", encoding: charmap.ISO8859_7},
	{names: "ISO-8859-8 ISO8859-8 ISO_8859-8", encoding: charmap.ISO8859_8},
	{names: "ISO-8859-9 ISO8859-9 ISO_8859-9 LATIN5", encoding: charmap.ISO8859_9},
	{names: "ISO-8859-10 ISO8859-10 ISO_8859-10 LATIN6", encoding: charmap.ISO8859_10},
	{names: "ISO-8859-13 ISO8859-13 LATIN7", encoding: charmap.ISO8859_13},
	{names: "ISO-8859-14 ISO8859-14 ISO_8859-14 LATIN8", encoding: charmap.ISO8859_14},
	{names: "ISO-8859-15 ISO8859-15 ISO_8859-15 LATIN9 LATIN-9", encoding: charmap.ISO8859_15},
	{names: "ISO-8859-16 ISO8859-16 ISO_8859-16 LATIN10", encoding: charmap.ISO8859_16},
	{names: "WINDOWS-874 CP874", encoding: charmap.Windows874},
	{names: "WINDOWS-1250 CP1250", encoding: charmap.Windows1250},
	{names: "WINDOWS-1251 CP1251", encoding: charmap.Windows1251},
	{names: "WINDOWS-1252 CP1252", encoding: charmap.Windows1252},
	{names: "WINDOWS-1253 CP1253", encoding: charmap.Windows1253},
	{names: "WINDOWS-1254 CP1254", encoding: charmap.Windows1254},
	// iconv composes the combining marks of CP1255 and CP1258 with their letters.
	{names: "WINDOWS-1255 CP1255", encoding: charmap.Windows1255, rejected: "^(c.|d[0-2])"},
	{names: "WINDOWS-1256 CP1256", encoding: charmap.Windows1256},
	{names: "WINDOWS-1257 CP1257", encoding: charmap.Windows1257},
	{names: "WINDOWS-1258 CP1258", encoding: charmap.Windows1258, rejected: "^(cc|d2|de|ec|f2)"},
	{names: "IBM037 CP037", encoding: charmap.CodePage037},
	{names: "IBM437 CP437", encoding: charmap.CodePage437},
	{names: "IBM850 CP850", encoding: charmap.CodePage850},
	{names: "IBM852 CP852", encoding: charmap.CodePage852},
	{names: "IBM855 CP855", encoding: charmap.CodePage855},
	{names: "IBM860 CP860", encoding: charmap.CodePage860},
	{names: "IBM862 CP862", encoding: charmap.CodePage862},
	{names: "IBM863 CP863", encoding: charmap.CodePage863},
	{names: "IBM865 CP865", encoding: charmap.CodePage865},
	{names: "IBM866 CP866", encoding: charmap.CodePage866},
	{names: "IBM1047 IBM-1047 CP1047", encoding: charmap.CodePage1047},
	{names: "KOI8-R", encoding: charmap.KOI8R},
	{names: "KOI8-U", encoding: charmap.KOI8U, rejected: "^(ae|be)"},
	{names: "MACINTOSH", encoding: charmap.Macintosh, rejected: "^(bd|c6|db|f0)"},

	{
		names: "EUC-JP EUCJP", encoding: japanese.EUCJP, rejected: "^(ad|f[9a-c])",
		replacements: map[rune]rune{
			0x2225: 0x2016, 0xff0d: 0x2212, 0xff5e: 0x301c, 0xffe0: '¢', 0xffe1: '£', 0xffe2: '¬',
		},
	},
	{
		names: "SHIFT_JIS SHIFT-JIS SJIS", encoding: japanese.ShiftJIS, rejected: "^(87|e[de])",
		replacements: map[rune]rune{
			0x2225: 0x2016, 0xff0d: 0x2212, 0xff5e: 0x301c, 0xffe0: '¢', 0xffe1: '£', 0xffe2: '¬', '\\': '¥', '~': '‾',
		},
	},
	{
		names: "CP932 MS932 WINDOWS-31J", encoding: japanese.ShiftJIS,
		rejected: "^(81(6[01]|7c|9[12]|ca)|875[4-9a-d]|878[24a]|e[de])",
	},
	{names: "EUC-KR EUCKR", encoding: korean.EUCKR, rejected: "^([89]|a0|..[4-9]|..a0)"},
	{names: "CP949 UHC", encoding: korean.EUCKR},
	{
		names: "GB2312 EUC-CN", encoding: simplifiedchinese.GBK, rejected: "^([89]|a[0268a-f]|f[89a-e]|..[4-9]|..a0)",
		replacements: map[rune]rune{0xb7: 0x30fb, 0x2014: 0x2015},
	},
	{names: "GBK CP936", encoding: simplifiedchinese.GBK, rejected: "^(80|a8bf|a98[9a-f]|a99[0-5]|fe[5-9])"},
	{names: "GB18030", encoding: simplifiedchinese.GB18030, rejected: "^fe[5-9]"},
	{
		names: "BIG5 BIG-5", encoding: traditionalchinese.Big5,
		rejected: big5Extensions + "|^(a1(45|4e|5a|c[235]|e3|f[23e])|a24[012467]|f9d[6-9a-f])",
	},
	{names: "CP950", encoding: traditionalchinese.Big5, rejected: big5Extensions},
}

// findCharset returns nil if git converts nothing for that value of working-tree-encoding.
func findCharset(name string) (*charset, error) {
	name = strings.ToUpper(name)
	if name == "" || name == "UTF-8" || name == "UTF8" {
		return nil, nil
	}
	for _, candidate := range charsets {
		for known := range strings.FieldsSeq(candidate.names) {
			if known == name {
				return candidate, nil
			}
		}
	}
	return nil, errcode.Unsupported.Errorf("its working-tree-encoding %.100q is unknown; "+alternatives, name)
}

// newReader returns content as UTF-8. That has utf8.RuneError for each code that git would not write back.
func (c *charset) newReader(content *bufio.Reader) (io.Reader, error) {
	if !c.isUnicode {
		return transform.NewReader(content, tableDecoder{characters: c.getCharacters()}), nil
	} else if c.byMark == nil {
		return c.encoding.NewDecoder().Reader(content), nil
	}
	start, err := content.Peek(maxMarkLength + 1)
	if err != nil && err != io.EOF {
		return nil, err
	} else if len(start) == 0 {
		return content, nil
	}
	for mark, selected := range c.byMark {
		if len(start) > len(mark) && string(start[:len(mark)]) == mark {
			_, _ = content.Discard(len(mark)) // Peek has buffered it.
			return selected.NewDecoder().Reader(content), nil
		}
	}
	return nil, errcode.Unsupported.Errorf("git would change it, because it does not start with the byte order mark " +
		"of its working-tree-encoding and some text; " + alternatives)
}

// getCharacters returns c.characters. It leaves out the codes of characters that have another code or exceed 16 bits.
func (c *charset) getCharacters() map[string]rune {
	c.once.Do(func() {
		c.characters = map[string]rune{}
		rejected := regexp.MustCompile(cmp.Or(c.rejected, "^$"))
		encoder := c.encoding.NewEncoder()
		decoder := c.encoding.NewDecoder()
		for character := range utf8.RuneError {
			code, err := encoder.String(string(character))
			if err != nil || len(code) > maxCodeLength || rejected.MatchString(hex.EncodeToString([]byte(code))) {
				continue
			}
			if decoded, _ := decoder.String(code); decoded == string(character) && utf8.ValidRune(character) {
				c.characters[code] = cmp.Or(c.replacements[character], character)
			}
		}
	})
	return c.characters
}

// tableDecoder is a transform.Transformer from a charset in which no code starts with another.
type tableDecoder struct {
	transform.NopResetter
	characters map[string]rune
}

func (d tableDecoder) Transform(output, input []byte, isAtEnd bool) (outputLength, inputLength int, _ error) {
	for inputLength < len(input) {
		remainder := input[inputLength:]
		if len(remainder) < maxCodeLength && !isAtEnd {
			return outputLength, inputLength, transform.ErrShortSrc
		}
		if len(output)-outputLength < utf8.UTFMax {
			return outputLength, inputLength, transform.ErrShortDst
		}
		character, codeLength := d.decodeCharacter(remainder)
		outputLength += utf8.EncodeRune(output[outputLength:], character)
		inputLength += codeLength
	}
	return outputLength, inputLength, nil
}

func (d tableDecoder) decodeCharacter(input []byte) (character rune, codeLength int) {
	for length := 1; length <= min(len(input), maxCodeLength); length++ {
		if character, isAccepted := d.characters[string(input[:length])]; isAccepted {
			return character, length
		}
	}
	return utf8.RuneError, 1
}
