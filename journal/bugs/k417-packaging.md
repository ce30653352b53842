# K417: the archive lacks files, and Compose stops an auditor too soon

**Found by** a test of a584703's release files.

**How it showed.** The release archive lacks CHANGELOG.md, SECURITY.md and the JavaScript client, which its docs link. The Compose example allows 30 s to stop, where an auditor may need 35.

**Cause.** scripts/release and compose.yaml each have their own list or figure.

**Fix.** Copy the three, and allow 60 s, as the systemd unit does.

**Cost.** None.

**Tests.** `TestTheReleaseArchiveHasTheFilesThatItsDocsLink` (cmd/treepollen) and `TestComposeLetsAnAuditorFinishItsRequests` (daemon).
