package com.cireda.ledger.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test of an open bug as expected to fail. The test asserts the right behavior and must
 * throw the {@link AssertionError} that {@link #failure} names; the build fails if it passes or
 * throws anything else.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownIssueExtension.class)
public @interface KnownIssue {
  /** The bug's id under "Known issues" in the README. */
  String value();

  /**
   * Text that the message of the intended assertion contains and that of a failed set-up does not,
   * such as the description given to AssertJ's {@code as}.
   */
  String failure();
}
