package com.cireda.ledger.testing;

import static com.cireda.ledger.testing.KnownIssueExtension.expectFailure;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class KnownIssueExtensionTest {
  @Test
  void passingTestFailsTheBuild() {
    assertThatThrownBy(() -> expectFailure("A1", () -> null))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("A1 passes");
  }

  @Test
  void onlyAFailedAssertionIsExpected() {
    assertThatThrownBy(() -> runFailingTest(new AssertionError()))
        .isInstanceOf(TestAbortedException.class);
    assertThatThrownBy(() -> runFailingTest(new IOException())).isInstanceOf(IOException.class);
  }

  private static void runFailingTest(Throwable failure) throws Throwable {
    expectFailure(
        "A1",
        () -> {
          throw failure;
        });
  }
}
