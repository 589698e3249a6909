import eslint from "@eslint/js";
import { defineConfig } from "eslint/config";
import typescript from "typescript-eslint";

export default defineConfig(
  { ignores: ["src/schema.ts"] },
  eslint.configs.recommended,
  { languageOptions: { parserOptions: { projectService: true } } },
  { files: ["src/**"], extends: [typescript.configs.recommendedTypeChecked] },
  {
    // Tests misuse types on purpose. But an assertion that nobody awaits checks nothing.
    files: ["test/**"],
    extends: [typescript.configs.recommended],
    rules: {
      "@typescript-eslint/no-floating-promises": [
        "error",
        { allowForKnownSafeCalls: [{ from: "package", package: "node:test", name: ["test", "before", "after"] }] },
      ],
    },
  },
);
