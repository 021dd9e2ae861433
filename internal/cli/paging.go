package cli

import (
	"cmp"

	"github.com/spf13/cobra"
)

const (
	defaultRowLimit = 1000
	maxPageSize     = 1000
)

// paging holds the flags of a listing.
type paging struct {
	rowLimit uint32
	token    string
}

func addPagingFlags(command *cobra.Command) *paging {
	return addPagingFlagsWithLimit(command, defaultRowLimit)
}

func addPagingFlagsWithLimit(command *cobra.Command, rowLimit uint32) *paging {
	p := &paging{}
	command.Flags().Uint32VarP(&p.rowLimit, "limit", "n", rowLimit, "print at most this `count` of rows; 0 prints all")
	command.Flags().StringVar(&p.token, "page-token", "", "continue the listing that printed this `token`")
	return p
}

// visitPages calls visit for each page up to the limit, and leaves the token of the rest in p.
// A pageSize of 0 leaves the choice to the daemon.
func (p *paging) visitPages(
	pageSize uint32, visit func(size uint32, token string) (rowCount int, nextToken string, err error),
) error {
	for totalCount := 0; ; {
		size := pageSize
		if p.rowLimit > 0 {
			size = min(cmp.Or(size, p.rowLimit), p.rowLimit-uint32(totalCount))
		}
		rowCount, token, err := visit(size, p.token)
		if err != nil {
			return err
		}
		totalCount += rowCount
		p.token = token
		if token == "" || p.rowLimit > 0 && totalCount >= int(p.rowLimit) {
			return nil
		}
	}
}

// collectRows returns the rows of the pages that visitPages visits.
func collectRows[Row any](p *paging, fetchPage func(size uint32, token string) ([]Row, string, error)) ([]Row, error) {
	var rows []Row
	err := p.visitPages(maxPageSize, func(size uint32, token string) (int, string, error) {
		page, nextToken, err := fetchPage(size, token)
		rows = append(rows, page...)
		return len(page), nextToken, err
	})
	return rows, err
}

func (a *application) printNextPage(p *paging) {
	if p.token != "" {
		a.printNotice("For more rows, add --page-token %s or --limit 0.", p.token)
	}
}
