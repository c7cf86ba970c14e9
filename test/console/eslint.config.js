// Run from the repository's root, so that it covers the console as well as its tests.
import js from "@eslint/js";
import { defineConfig } from "eslint/config";
import globals from "globals";

export default defineConfig(
  js.configs.recommended,
  { languageOptions: { globals: globals.browser }, rules: { eqeqeq: "error", "prefer-const": "error", "no-shadow": "error" } },
  { files: ["test/**"], languageOptions: { globals: globals.node } },
);
