package com.cireda.ledger.testing;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/**
 * Reports the expected failure of a {@link KnownIssue} as aborted, and its success as a failure.
 */
final class KnownIssueExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    KnownIssue issue = method.getExecutable().getAnnotation(KnownIssue.class);
    expectFailure(issue.value(), issue.failure(), invocation);
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    interceptTestMethod(invocation, method, context);
  }

  static void expectFailure(String issueId, String expectedText, Invocation<@Nullable Void> test)
      throws Throwable {
    if (expectedText.isBlank()) {
      throw new IllegalArgumentException("known issue " + issueId + " has a blank failure text");
    }
    try {
      test.proceed();
    } catch (AssertionError e) {
      if (!String.valueOf(e.getMessage()).contains(expectedText)) {
        throw new AssertionError(
            "known issue %s failed without the expected text '%s'".formatted(issueId, expectedText),
            e);
      }
      throw new TestAbortedException("known issue " + issueId + " failed as expected", e);
    }
    throw new AssertionError(
        "known issue " + issueId + " passes; remove its annotation and its line in the README");
  }
}
