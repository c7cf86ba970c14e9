// Run from the repository's root, so that it covers the examples and the conformance driver too.
import js from "@eslint/js";
import { defineConfig } from "eslint/config";
import tseslint from "typescript-eslint";

export default defineConfig({ ignores: ["bin", "**/.venv", "**/.temporal", "**/console", "**/dist", "**/build", "**/src/gen", "test/cases"] }, js.configs.recommended, {
  files: ["test/finds/**/*.mjs"],
  languageOptions: {
    globals: Object.fromEntries(["AbortController", "AbortSignal", "ReadableStream", "console", "fetch", "process", "setTimeout"].map((name) => [name, "readonly"])),
  },
}, {
  files: ["**/*.ts", "**/*.mts"],
  extends: [tseslint.configs.strictTypeChecked],
  languageOptions: {
    parserOptions: {
      tsconfigRootDir: import.meta.dirname,
      project: ["tsconfig.json", "tsconfig.dev.json", "tsconfig.examples.json", "../../test/conformance/drivers/typescript/tsconfig.json"],
    },
  },
  rules: {
    "@typescript-eslint/no-confusing-void-expression": ["error", { ignoreArrowShorthand: true }],
    "@typescript-eslint/restrict-template-expressions": ["error", { allowNumber: true }],
    "@typescript-eslint/no-floating-promises": ["error", { allowForKnownSafeCalls: [{ from: "package", package: "node:test", name: "test" }] }],
  },
}, {
  files: ["examples/mastra/*.ts"], // Its types are installed and checked by .ci/frameworks.
  extends: [tseslint.configs.disableTypeChecked],
});
