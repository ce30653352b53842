# From the events of "go test -json": the time of every scenario and of the ten slowest other tests,
# and each known bug that a test excused.

def logged($pattern): .[] | select(.Test and .Output) | {Test} + (.Output | capture($pattern));
def isScenario: .Package | endswith("/test/scenarios");

INDEX(logged("COST: (?<cost>.*)"); .Test) as $costs
| (
	map(select(.Test and (.Action == "pass" or .Action == "fail"))) | sort_by(-.Elapsed)
	| map(select(isScenario)) + map(select(isScenario | not))[:10] | .[]
	| "\(("     \(.Elapsed | round)")[-6:]) s  \(.Action)  \(.Test)  \($costs[.Test].cost // "")"
), (
	logged("EXPECTED FAILURE, known bug (?<bug>[^:]*): (?<symptom>.*)") | "EXCUSED \(.bug) \(.Test): \(.symptom[:200])"
)
