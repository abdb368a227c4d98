package com.cireda.ledger.service.view;

/**
 * That a device received a member's package.
 *
 * @param mergedMemberId the package's member if that was merged into the listed one, or else empty
 */
public record IssuedPackage(
    String mergedMemberId,
    String packageId,
    long systemTime,
    String deviceId,
    String clinicianId) {}
