package com.cireda.ledger.core.view;

/** That a device received a member's package. */
public record IssuedPackage(
    String packageId, long systemTime, String deviceId, String clinicianId) {}
