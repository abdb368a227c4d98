package com.cireda.ledger.feeds.fhir;

/**
 * What a reference resolves to.
 *
 * @param isOnServer whether its id names one resource beyond its bundle, and so has versions
 * @param updatedAt its version's time in milliseconds since the epoch, or 0
 * @param value a patient id, or a Medication as JSON
 */
record ReferenceTarget(boolean isOnServer, long updatedAt, String value) {
  static final ReferenceTarget AMBIGUOUS = new ReferenceTarget(false, -1, "");

  static ReferenceTarget parse(String text) {
    String[] fields = text.split(" ", 3);
    return new ReferenceTarget(
        Boolean.parseBoolean(fields[0]), Long.parseLong(fields[1]), fields[2]);
  }

  String format() {
    return isOnServer + " " + updatedAt + " " + value;
  }

  /** Combines two resources with the same URL. */
  ReferenceTarget mergeWith(ReferenceTarget other) {
    boolean isOrdered = updatedAt > 0 && other.updatedAt > 0 && updatedAt != other.updatedAt;
    if (!isOrdered && !value.equals(other.value)) {
      return AMBIGUOUS;
    }
    return other.updatedAt > updatedAt ? other : this;
  }
}
