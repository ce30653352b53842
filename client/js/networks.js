// Clients of several networks may share a state. Heads and evidence are common to all, so that none is left behind when a
// program pins another key. Each network has its own directory and turn of relays: the first in the state itself, the rest in `others`.

const ownPart = ({ directory, rounds = 0, first }) => ({ directory, rounds, first });

/** Gives the state as a client with this pinned key sees it, the other networks' keys, and a function that gives the state to store. */
export async function viewOf(whole, pinned, opens) {
  const parts = [whole, ...(whole.others ?? [])].map(ownPart);
  let at = parts.findIndex(({ directory }) => directory?.pinned === pinned);
  for (const [i, part] of parts.entries()) if (at < 0 && (await opens(part))) at = i;
  if (at < 0) at = [...parts, {}].findIndex(({ directory }) => !directory);
  const state = { ...whole, ...ownPart(parts[at] ?? {}) };
  const otherKeys = parts.filter(({ directory }, i) => directory && i !== at).map(({ directory }) => directory.pinned);
  const toStore = () => {
    parts[at] = ownPart(state);
    return { ...state, ...parts[0], others: parts.length > 1 ? parts.slice(1) : undefined };
  };
  return { state, otherKeys, toStore };
}
