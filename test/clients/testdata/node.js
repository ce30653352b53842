// Usage: node node.js FUNCTION FOLDER < ARGUMENT. The folder stands in for a browser's storage.

import { webcrypto } from "node:crypto";
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import * as calls from "./calls.js";

const [name, folder] = process.argv.slice(2);
globalThis.crypto ??= webcrypto;
Object.defineProperty(globalThis, "localStorage", {
  value: {
    getItem: (key) => (existsSync(join(folder, key)) ? readFileSync(join(folder, key), "utf8") : null),
    setItem: (key, value) => writeFileSync(join(folder, key), value),
  },
});
console.log(JSON.stringify(await calls[name](JSON.parse(readFileSync(0, "utf8")))));
