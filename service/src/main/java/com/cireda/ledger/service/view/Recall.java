package com.cireda.ledger.service.view;

/** A held package that the device must delete. */
public record Recall(HeldPackage held, Reason reason) {
  /** What has changed since the package was issued. */
  public enum Reason {
    IDENTITY_CHANGED,
    DEVICE_REASSIGNED,
    /**
     * For a cited package, or a held one in a sync without packages. The restore may also have lost
     * a merge that its facts reflect.
     */
    PACKAGE_LOST
  }
}
