# How .ci/run runs its steps and reports on them.

logs=$(mktemp -d)
trap 'rm -rf "$logs"' EXIT

step() { printf '\n== %s (at %d s)\n' "$*" "$SECONDS"; }

# attempt NAME COMMAND... notes a failure and goes on, so that one run shows all that is wrong.
# The output is printed in one piece, since attempts run side by side.
attempt() {
	local name=$1 began=$SECONDS log result=passed TIMEFORMAT='%0U %0S' user system
	shift
	log=$(mktemp -p "$logs")
	echo "$name" >"$log.failed" # An attempt that is killed has failed too.
	if { time "$@" >"$log" 2>&1; } 2>"$log.cpu"; then
		rm "$log.failed"
	else
		result=FAILED
		grep -E -- '^=== FAIL|^FAIL.|^panic:|^ *FAILED ' "$log" | cut -c1-400 | head -n 40 >>"$log.failed" || true
	fi
	read -r user system <"$log.cpu"
	{
		flock 1
		printf '%6d %6d %6d  %s  %s\n' "$began" $((SECONDS - began)) $((user + system)) "$result" "$name" >>"$logs/times"
		grep '^EXCUSED ' "$log" >>"$logs/excused" || true
		step "$name: $result after $((SECONDS - began)) s" >&3
		cat "$log" >&3
	} 3>&1 >"$logs/lock"
}

# digest COMMAND... runs tests that print JSON. It shows failures in full, then times and excuses.
digest() {
	local events status=0
	events=$(mktemp -p "$logs")
	"$gotestsum" --format standard-quiet --hide-summary skipped --no-color --jsonfile "$events" --raw-command -- "$@" || status=$?
	jq -rs -f .ci/digest.jq "$events" && return "$status"
}

finish() {
	step "steps, in seconds"
	printf '%6s %6s %6s\n' began took CPU
	sort -n "$logs/times"
	step "known bugs that were excused"
	sort -u -k2,3 "$logs/excused" | grep . || echo none
	if compgen -G "$logs/*.failed" >/dev/null; then
		step "failed"
		cat "$logs"/*.failed
		exit 1
	fi
	step "passed"
}
