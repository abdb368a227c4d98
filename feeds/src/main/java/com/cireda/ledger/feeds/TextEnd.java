package com.cireda.ledger.feeds;

/** What is known about the last line of a text. */
public enum TextEnd {
  COMPLETE,
  /** It has no line break, and the source declares that its files end so. */
  DECLARED,
  /** It has no line break, which many complete files omit. */
  UNTERMINATED,
  /** It has no line break, and the import states a watermark, so none of it is trusted. */
  UNTRUSTED
}
