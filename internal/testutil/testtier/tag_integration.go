//go:build integration

package testtier

// HasIntegrationTag reports whether the build has the tag integration.
const HasIntegrationTag = true
