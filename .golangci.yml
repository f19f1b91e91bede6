version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, errorlint, forbidigo, intrange, misspell, modernize, nolintlint, revive, unconvert, usetesting]
  settings:
    errorlint:
      errorf: false
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^pebble\.Iterator\.Value$
          msg: it drops read errors, so use mvcc.readValue
    revive:
      rules:
        - name: context-as-argument
          arguments: [{allowTypesBefore: "*testing.T,testing.TB"}]
        - name: error-return
        - name: error-strings
        - name: indent-error-flow
        - name: package-comments
        - name: receiver-naming
        - name: unreachable-code
  exclusions:
    presets: [std-error-handling]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/perkv/perkv]
