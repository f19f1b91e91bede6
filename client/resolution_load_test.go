package client_test

import (
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestConcurrentResolutionsDoNotStopCommits(t *testing.T) {
	testtier.RequireIntegration(t)
	const tokenCount = 5000
	runWithDefaults(t, func(f *fixture) {
		tokens := make([]client.CommitToken, tokenCount)
		for index := range tokens {
			tokens[index] = f.abandonTransaction(f.beginWrites(f.client, "1", "a"))
		}
		var resolutions errgroup.Group
		for _, token := range tokens {
			resolutions.Go(func() error {
				_, _, err := f.client.ResolveCommit(f.ctx, token)
				return err
			})
		}
		defer func() { f.requireSuccess(resolutions.Wait()) }()
		for range 10 {
			time.Sleep(100 * time.Millisecond)
			_, err := f.beginWrites(f.observer, "2", "a").Commit(f.newDeadline(200 * time.Millisecond))
			f.requireSuccess(err)
		}
	})
}
