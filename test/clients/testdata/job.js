// Does the job on standard input, as all_clear_test.go has it.

import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { Client, ForkError, RoundError } from "../../../client/js/treepollen.js";

const job = JSON.parse(readFileSync(0, "utf8"));
const storage = { getItem: () => (existsSync(job.State) ? readFileSync(job.State, "utf8") : null), setItem: (_, value) => writeFileSync(job.State, value) };
const client = new Client({ keeper: job.Keeper, directory: job.Directory, relays: job.Relays ?? undefined, wait: job.Wait / 1e6, requireProof: job.RequireProof, storage });

function nameOf(error) {
  if (error instanceof ForkError && error.conflict) return "conflict";
  if (!(error instanceof RoundError)) return error.message;
  if (error.withheld.length > 0) return "withheld";
  if (error.message.includes("no relay gave the news")) return "no news";
  return error.message.startsWith("a head is unproven") ? "proof required" : error.message;
}

if (job.Note) await client.add(job.Note);
console.log(await client.pollinate().then((outcomes) => (outcomes.some(({ cause }) => cause) ? "unproven" : "proven"), nameOf));
