// Bundles the service worker with the digests of the tablet app's files, so it runs after them.
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { build } from "esbuild";

const OUTPUT_DIRECTORY = "target/classes/web/tablet";

function computeIntegrity(file) {
  return `sha256-${createHash("sha256").update(readFileSync(file)).digest("base64")}`;
}

await build({
  entryPoints: ["src/main/worker/service-worker.ts"],
  outdir: OUTPUT_DIRECTORY,
  bundle: true,
  minify: true,
  target: "es2022",
  define: {
    FILE_DIGESTS: JSON.stringify({
      "./": computeIntegrity("src/main/static/tablet/index.html"),
      "manifest.json": computeIntegrity("src/main/static/tablet/manifest.json"),
      "icon.svg": computeIntegrity("src/main/static/tablet/icon.svg"),
      "app.js": computeIntegrity(`${OUTPUT_DIRECTORY}/app.js`),
      "app.css": computeIntegrity(`${OUTPUT_DIRECTORY}/app.css`),
    }),
  },
});
