package com.cireda.ledger.feeds;

/**
 * The record that an input row, which may be invalid, is a version of, and what orders it. Rows of
 * one {@code key} that share neither a time nor a counter are ordered only by their arrival.
 *
 * @param namespace the issuer of {@code key}, or empty text if it is not stated
 */
public record RecordVersion(String key, String namespace, boolean hasTime, boolean hasCounter) {
  public boolean dependsOnArrival(RecordVersion other) {
    return (namespace.isEmpty() || other.namespace.isEmpty() || namespace.equals(other.namespace))
        && !(hasTime && other.hasTime)
        && !(hasCounter && other.hasCounter);
  }
}
