package com.cireda.ledger.server.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.event.FlatAction;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.server.gateway.json.Texts;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SentActionTest {
  private static final String LONG_TEXT = "x".repeat(Texts.MAX_NOTE_BYTES + 1);

  private final Random random = new Random(1);

  @Test
  void anActionWithoutAMessageEqualsTheCheckedMessage() {
    int directCount = 0;
    for (int sequence = 1; sequence <= 5000; sequence++) {
      SentAction sent = createAction();
      var citation =
          SentAction.Citation.of(
              drawValue("m", null, "", ".."),
              drawValue("p", null, "\0"),
              drawValue("m:r", null, LONG_TEXT),
              drawValue(1, 0, -1));

      FlatAction action = sent.toAction(sequence, citation);

      assertThat(action.toMessage()).isEqualTo(sent.toMessage(sequence, citation));
      directCount += action.original().equals(Action.getDefaultInstance()) ? 1 : 0;
    }
    assertThat(directCount).isBetween(1000, 4000);
  }

  private SentAction createAction() {
    var sent = new SentAction();
    sent.kind = drawValue(1, -1, 0, 2, 3, 4, 5, 99);
    sent.hasOccurredAt = drawValue(true, false);
    sent.occurredAt =
        sent.hasOccurredAt ? drawValue(5L, Long.MIN_VALUE, Long.MAX_VALUE) : sent.occurredAt;
    sent.hasDeferUntil = random.nextBoolean();
    sent.deferUntil =
        sent.hasDeferUntil ? drawValue(0L, Long.MIN_VALUE, Long.MAX_VALUE) : sent.deferUntil;
    sent.overrideReason = drawValue("", "reason", LONG_TEXT);
    sent.note = drawValue("", "note", LONG_TEXT);
    sent.wasConflict = drawValue(false, true);
    sent.observation = drawValue(null, "{}");
    return sent;
  }

  @SafeVarargs
  private <T> T drawValue(T usual, T... others) {
    return random.nextInt(10) > 0 ? usual : others[random.nextInt(others.length)];
  }
}
