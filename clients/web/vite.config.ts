import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { brotliCompressSync } from "node:zlib";
import { defineConfig, type Plugin } from "vite";
import { VitePWA } from "vite-plugin-pwa";

/** Writes `NAME.br` beside each asset, for a server that sends precompressed files. */
const compressAssets: Plugin = {
  name: "compress-assets",
  writeBundle({ dir: outputDirectory = "dist" }, bundle) {
    for (const [name, output] of Object.entries(bundle)) {
      const contents = output.type === "chunk" ? output.code : output.source;
      writeFileSync(join(outputDirectory, `${name}.br`), brotliCompressSync(contents));
    }
  },
};

/** The link then stays busy while the script is requested and evaluated. */
const preloadModule: Plugin = {
  name: "preload-module",
  transformIndexHtml: (_, { bundle = {} }) =>
    Object.keys(bundle)
      .filter((name) => name.endsWith(".wasm"))
      .map((name) => ({
        tag: "link",
        attrs: { rel: "preload", as: "fetch", crossorigin: true, fetchpriority: "low", href: name },
        injectTo: "head",
      })),
};

export default defineConfig({
  base: "./",
  plugins: [
    compressAssets,
    preloadModule,
    VitePWA({
      // main.tsx registers the worker after the module has loaded, so that they share no bandwidth.
      injectRegister: false,
      workbox: {
        globPatterns: ["**/*.{html,css,js,wasm,svg}"],
        maximumFileSizeToCacheInBytes: 8 << 20,
        clientsClaim: true,
      },
      manifest: {
        name: "Tovana",
        short_name: "Tovana",
        description: "Send and receive money with your phone",
        display: "standalone",
        theme_color: "#0b5d43",
        background_color: "#ffffff",
        icons: [
          { src: "icon.svg", sizes: "any", type: "image/svg+xml" },
          { src: "icon.png", sizes: "512x512", type: "image/png", purpose: "any maskable" },
        ],
      },
    }),
  ],
});
