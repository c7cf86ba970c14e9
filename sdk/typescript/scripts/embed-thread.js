// Runs after tsc. It makes the network thread's modules into one string, which a bundler carries along like any other.
// A thread that was loaded from a file would not find that file beside a bundle.
import { writeFileSync } from "node:fs";
import { buildSync } from "esbuild";

const [{ text }] = buildSync({ entryPoints: ["dist/thread/main.js"], bundle: true, platform: "node", format: "esm", target: "node20", write: false }).outputFiles;
// The last line names the thread in stack traces, which would otherwise quote all of it.
writeFileSync("dist/thread/source.js", `export default ${JSON.stringify(`${text}//# sourceURL=intentledger-thread.js`)};\n`);
