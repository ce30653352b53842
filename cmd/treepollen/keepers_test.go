package main

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/procs"
)

// says runs a command that must print each of the texts, and returns its last word.
func (u user) says(line string, texts ...string) string {
	u.t.Helper()
	output := u.run(line)
	for _, text := range texts {
		if !strings.Contains(output, text) {
			u.t.Errorf("treepollen %s: no %q in:\n%s", line, text, output)
		}
	}
	words := strings.Fields(output)
	return words[len(words)-1]
}

func (u user) edit(name, pattern, replacement string) {
	u.write(name, regexp.MustCompile(pattern).ReplaceAllString(u.read(name), replacement))
}

// nameKeepers writes the folders' keys into the source of the first.
func (u user) nameKeepers(needed int, folders ...string) {
	var keys []string
	for _, folder := range folders {
		keys = append(keys, u.says("directory key --own --dir "+folder))
	}
	source := folders[0] + "/directory.toml"
	u.edit(source, `(?m)^keepers.*\n`, "")
	u.write(source, fmt.Sprintf("keepers = ['%s']\nkeepers_needed = %d\n%s", strings.Join(keys, "', '"), needed, u.read(source)))
}

// approval reviews a proposal, and gives the command that approves it.
func (u user) approval(folder, file string, shown ...string) string {
	u.t.Helper()
	return fmt.Sprintf("directory approve --dir %s %s %s", folder, file, u.says("directory review --dir "+folder+" "+file, shown...))
}

func (u user) newKeepers(folders ...string) {
	for _, folder := range folders {
		u.run("directory init --dir " + folder)
	}
}

func (u user) apply(name, keeper string) string {
	return u.run(fmt.Sprintf("keygen %s --name %[1]s --role relay --addr %[1]s.test:7001 --keeper %s", name, keeper))
}

func TestARunningNetworkMovesToTwoOfThreeKeepersAndReplacesAStolenKey(t *testing.T) {
	u := newUser(t)
	base := must.Get(procs.FreePorts(15))
	url, sleeper := fmt.Sprint("http://127.0.0.1:", base), fmt.Sprint("http://127.0.0.1:", base+9)
	u.run(fmt.Sprint("init --dir net --relays 4 --auditors 1 --logs logs.toml --base-port ", base))
	for _, name := range []string{"relay-1", "relay-2", "relay-3", "auditor-1"} {
		u.start("serve", "net/"+name)
	}
	u.awaitStatus(url, "directory 1")
	u.newKeepers("bob", "carol", "dave", "thief")
	for _, name := range []string{"keeper.key", "directory", "directory.toml"} {
		u.write("thief/"+name, u.read("net/"+name))
	}
	first := u.says("directory key --dir net")
	u.fails("directory pull --dir bob "+url, "--keeper")
	u.run("directory pull --dir bob --keeper " + first + " " + url)
	u.fails("directory sign --dir bob", "has not handed over to you")

	u.nameKeepers(2, "net", "bob", "carol")
	u.fails("directory sign --dir net", "directory propose")
	u.run("directory propose --dir net share")
	u.fails(u.approval("bob", "share"), "present keepers must approve before")
	u.says(u.approval("net", "share", "added keeper "+first, "keepers_needed to 2"), "needs 1 more")
	u.fails(u.approval("dave", "share"), "is not one of the keepers'")
	u.says(u.approval("bob", "share"), "Signed directory 2")
	u.run("directory push --dir bob " + url)
	u.fails("directory handover --dir bob --to "+first, "directory propose")

	u.run("directory pull --dir carol --keeper " + first + " " + url)
	u.edit("carol/directory.toml", regexp.QuoteMeta(first), u.says("directory key --dir carol"))
	u.fails("directory propose --dir carol replace", "directory key --own")
	u.nameKeepers(2, "carol", "bob", "dave")
	u.run("directory propose --dir carol replace")
	u.says(u.approval("carol", "replace", "removed keeper "+first), "change of keepers needs 1 more")
	u.says(u.approval("bob", "replace"), "The edition needs 1 more")
	u.says(u.approval("dave", "replace", "no edition to compare with", "added relay relay-1"), "Signed directory 3")
	u.run("directory push --dir dave " + url)

	late := u.start("serve", "net/relay-4")
	u.awaitStatus(sleeper, "directory 3")
	u.says("directory show --keeper "+first+" "+sleeper, "any 2 of", u.says("directory key --dir dave"))

	u.write("thief/directory.toml", "serial = 9\n"+u.read("thief/directory.toml"))
	u.run("directory sign --dir thief")
	u.fails("directory push --dir thief "+sleeper, "bad signature")
	must.Do(late.Stop())
	u.write("net/relay-4/directory", u.read("thief/directory"))
	u.start("serve", "net/relay-4")
	u.awaitStatus(sleeper, ", directory ")
	u.says("directory show --keeper "+first+" "+sleeper, "directory 3")
}

func TestKeepersStartTogetherAndAreToldOfEachMistake(t *testing.T) {
	u := newUser(t)
	u.run("directory init --dir alice --logs logs.toml")
	u.newKeepers("bob", "carol")
	u.nameKeepers(4, "alice", "bob", "carol")
	u.fails("directory key --dir alice", "directory.toml:2: keepers_needed")
	u.nameKeepers(2, "alice", "bob", "bob")
	u.fails("directory key --dir alice", "listed twice")
	u.nameKeepers(2, "alice", "bob", "carol")
	group := u.says("directory key --dir alice")
	u.write("alice/directory.toml", u.read("alice/directory.toml")+u.apply("ash", group)+u.apply("birch", group)+u.apply("cedar", group))
	u.run("directory propose --dir alice one")
	u.run(u.approval("alice", "one"))
	u.run(u.approval("bob", "one", "+ addr = 'ash.test:7001'"))
	u.says("directory show --dir ash bob/directory", "directory 1")
	u.fails("directory review --dir bob one", "it is finished")
	u.fails("directory review --dir bob logs.toml", "not a proposal")

	u.write("bob/directory.toml", u.read("bob/directory.toml")+u.apply("elm", group))
	u.run("directory propose --dir bob two")
	reviewed, sound := u.approval("bob", "two", "added relay elm"), u.read("two")
	u.edit("two", "elm.test", "evil.test")
	u.fails(reviewed, "not the proposal with that code")
	u.fails(u.approval("alice", "two", "changed after its key signed"), "the entry of elm was changed")
	u.write("two", sound)
	u.run(reviewed)
	u.write("changed", strings.ReplaceAll(u.read("two"), `serial = 2`, `serial = 7`))
	u.fails("directory review --dir alice changed", "was changed after")

	u.run("directory pull --dir carol --keeper " + group + " bob/directory")
	u.edit("carol/directory.toml", "ash.test", "moved.test")
	u.run("directory propose --dir carol rival")
	u.fails(u.approval("bob", "rival", "- addr = 'ash.test:7001'", "+ addr = 'moved.test:7001'"), "you have approved another edition")
	u.run(u.approval("bob", "rival") + " --instead")
	u.run(u.approval("alice", "two"))
	u.says("directory pull --dir carol alice/directory", "directory.toml.before-2")
	if !strings.Contains(u.read("carol/directory.toml"), "elm.test") || !strings.Contains(u.read("carol/directory.toml.before-2"), "moved.test") {
		t.Error("pull left the source behind, or lost an edit")
	}
	u.fails("directory pull --dir carol bob/directory", "older than number 2")
}

func TestAnApplicantsEntryNeedsItsOwnSignature(t *testing.T) {
	u := newUser(t)
	u.run("init --dir net --logs logs.toml")
	source, entry := u.read("net/directory.toml"), u.apply("ash", u.says("directory key --dir net"))
	stripped := regexp.MustCompile(`signature.*`).ReplaceAllString(entry, "")
	for tampered, cause := range map[string]string{
		strings.Replace(entry, "ash.test", "evil.test", 1): "the entry of ash was changed after its key signed it",
		strings.Replace(entry, "relay", "auditor", 1):      "was changed",
		entry + "zone = 'eu'\n":                            "was changed",
		stripped:                                           "the new entry of ash has no signature",
	} {
		u.write("net/directory.toml", source+tampered)
		u.fails("directory sign --dir net", cause)
	}
	u.write("net/directory.toml", source+stripped)
	u.run("directory sign --dir net --unsigned")

	u.write("ash/directory", u.read("net/directory"))
	rekeyed := u.run("rekey ash")
	u.write("net/directory.toml", source+regexp.MustCompile(`old_signature.*`).ReplaceAllString(rekeyed, ""))
	u.fails("directory sign --dir net", "no signature by its old_key")
	u.write("net/directory.toml", source+rekeyed)
	u.says("directory sign --dir net", "changed relay ash")
	u.edit("net/directory.toml", `old_key.*`, "zone = 'eu'")
	u.says("directory sign --dir net", "changed relay ash")
}
