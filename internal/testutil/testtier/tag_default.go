//go:build !integration

package testtier

const hasIntegrationTag = false
