package com.cireda.ledger.client.api;

/**
 * What lets another device id upload a clinician's actions of {@code deviceId}. The keys are
 * base64.
 */
public record DeviceKeys(
    String deviceId, String clinicianId, String sealingKey, String authorKey, String relayGrant) {
  @Override
  public String toString() {
    return "DeviceKeys[" + deviceId + ", " + clinicianId + "]";
  }
}
