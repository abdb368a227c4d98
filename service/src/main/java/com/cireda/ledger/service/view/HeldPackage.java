package com.cireda.ledger.service.view;

/** A package on a device. */
public record HeldPackage(String memberId, String packageId) {}
