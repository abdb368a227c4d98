package com.cireda.ledger.feeds.hl7;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Splits a stream into MLLP frames, with one character per byte. HAPI's reader fails at any byte
 * between two frames, which discards all that follow.
 */
public final class MllpFrames {
  private static final char START = 0x0b;
  private static final char END = 0x1c;

  private final BacklogInputStream backlog;
  private final InputStream input;
  private StringBuilder frame = new StringBuilder();
  private boolean isAfterStartMark;
  private boolean isInOversizeFrame;
  private boolean isAborted;

  MllpFrames(InputStream socketInput) {
    backlog = new BacklogInputStream(socketInput, this::isInMessage);
    input = new BufferedInputStream(backlog);
  }

  BacklogInputStream getBacklog() {
    return backlog;
  }

  /** Whether an error ended the stream, so that bytes of the sender may be missing. */
  boolean isAborted() {
    return isAborted;
  }

  /** A frame keeps its start mark if it has no end mark within the size limit. */
  public static boolean isIncomplete(String frame) {
    return !frame.isEmpty() && frame.charAt(0) == START;
  }

  /** Whether {@code frame} is incomplete because its sender did not finish it. */
  public static boolean isInterrupted(String frame) {
    return isIncomplete(frame) && frame.length() <= Hl7Reader.MESSAGE_LENGTH_MAX;
  }

  /** Returns null at the end of the stream. */
  @Nullable String readFrame() {
    frame = new StringBuilder();
    while (true) {
      int next = readByte();
      if (next < 0
          || (next == START && (frame.indexOf("MSH") < 0 || isBeforeHeader()))
          || next == END) {
        isInOversizeFrame = false;
        boolean isInterrupted = next < 0 ? isInMessage() : frame.indexOf("MSH") >= 0;
        isAfterStartMark = next == START;
        if (next == END && !frame.isEmpty()) {
          return frame.toString();
        }
        if (isInterrupted) {
          return START + frame.toString();
        }
        if (next < 0) {
          return null;
        }
        frame.setLength(0);
      } else if (frame.length() == Hl7Reader.MESSAGE_LENGTH_MAX) {
        isInOversizeFrame = true;
        return START + frame.toString();
      } else if (!isInOversizeFrame && (next > ' ' || !frame.isEmpty())) {
        frame.append((char) next);
      }
    }
  }

  private boolean isInMessage() {
    return frame.indexOf("MSH") >= 0
        || (isAfterStartMark && frame.length() < 3 && "MSH".startsWith(frame.toString()));
  }

  /** Inside a message, a start mark without a header after it is a vertical tab in its text. */
  private boolean isBeforeHeader() {
    input.mark(4);
    var name = new StringBuilder();
    for (int next = readByte(); next >= 'A' && name.length() < 3; next = readByte()) {
      name.append((char) next);
    }
    try {
      input.reset();
    } catch (IOException _) {
      return true;
    }
    return Set.of("MSH", "BHS", "FHS").contains(name.toString());
  }

  /** A reset ends the stream, so that the frame that it interrupts is kept. */
  private int readByte() {
    try {
      return input.read();
    } catch (IOException _) {
      isAborted = true;
      return -1;
    }
  }
}
