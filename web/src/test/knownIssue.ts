import assert from "node:assert/strict";
import type { TestContext } from "node:test";

/**
 * Wraps the test of the open bug `id`, as `@KnownIssue` does in Java. The test is skipped while it
 * throws an error whose message contains `failure`, and fails once it passes or fails in another way.
 */
export function expectKnownIssue(
  id: string,
  failure: string,
  runTest: (context: TestContext) => unknown,
) {
  return async (context: TestContext): Promise<void> => {
    try {
      await runTest(context);
    } catch (error) {
      if (error instanceof Error && error.message.includes(failure)) {
        return context.skip(`known issue ${id}`);
      }
      throw error;
    }
    assert.fail(`known issue ${id} passes: remove its marker and its line in the README`);
  };
}
