package com.cireda.ledger.testing;

import static com.cireda.ledger.testing.KnownIssueExtension.expectFailure;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class KnownIssueExtensionTest {
  @Test
  void passingTestFailsTheBuild() {
    assertThatThrownBy(() -> expectFailure("A1", "lost row", () -> null))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("A1 passes");
  }

  @Test
  void onlyAFailedAssertionIsExpected() {
    assertThatThrownBy(() -> runFailingTest(new AssertionError("[lost row] expected: 1")))
        .isInstanceOf(TestAbortedException.class);
    assertThatThrownBy(() -> runFailingTest(new IOException("lost row")))
        .isInstanceOf(IOException.class);
  }

  @Test
  void anotherAssertionFailsTheBuild() {
    var setupFailure = new AssertionError("the cluster did not start");

    assertThatThrownBy(() -> runFailingTest(setupFailure))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("'lost row'")
        .hasCause(setupFailure);
  }

  @Test
  void blankFailureTextIsRefused() {
    assertThatThrownBy(() -> expectFailure("A1", "", () -> null))
        .isInstanceOf(IllegalArgumentException.class);
  }

  private static void runFailingTest(Throwable failure) throws Throwable {
    expectFailure(
        "A1",
        "lost row",
        () -> {
          throw failure;
        });
  }
}
