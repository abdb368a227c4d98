// Bundles and runs src/test/NAME.test.ts for each argument. Runs of different files can overlap.
import { spawnSync } from "node:child_process";
import { build } from "esbuild";

const names = process.argv.slice(2);
await build({
  entryPoints: names.map((name) => `src/test/${name}.test.ts`),
  outdir: "target/test",
  bundle: true,
  sourcemap: "inline",
  platform: "node",
  format: "esm",
  packages: "external",
});
const files = names.map((name) => `target/test/${name}.test.js`);
const options = ["--enable-source-maps", "--test", "--test-reporter=spec", "--test-concurrency=1"];
process.exit(spawnSync(process.execPath, [...options, ...files], { stdio: "inherit" }).status ?? 1);
