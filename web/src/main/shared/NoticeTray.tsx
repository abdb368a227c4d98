// A notice that arrives while a screen is open takes no space in it, so it moves no control.
import { type ComponentChildren, createPortal } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";

const TRAY_ID = "notice-tray";
const DISPLACED_ID = "displaced-notices";

export function openNoticeTray(): void {
  document.getElementById(TRAY_ID)?.setAttribute("open", "");
}

/** Overlays the bottom of the viewport while it has a notice. A further notice reopens it. */
export function NoticeTray({ children }: { children?: ComponentChildren }) {
  const content = useRef<HTMLDivElement>(null);
  useLayoutEffect(() => {
    const listNotices = () => Array.from(content.current?.querySelectorAll(".notice") ?? []);
    let knownNotices = listNotices();
    const observer = new MutationObserver(() => {
      if (listNotices().some((notice) => !knownNotices.includes(notice))) {
        openNoticeTray();
      }
      knownNotices = listNotices();
    });
    observer.observe(content.current as Node, { childList: true, subtree: true });
    openNoticeTray();
    return () => observer.disconnect();
  }, []);
  return (
    <details id={TRAY_ID} class="notice-tray">
      <summary>Notices</summary>
      <div class="stack" ref={content}>
        <div id={DISPLACED_ID} />
        {children}
      </div>
    </details>
  );
}

/**
 * Keeps the height that `children` had when the screen was opened or resized. Once they exceed it,
 * they are shown in the `NoticeTray`, under `label`.
 */
export function NoticeSlot({ label, children }: { label?: string; children: ComponentChildren }) {
  const content = useRef<HTMLDivElement>(null);
  const [layout, setLayout] = useState<{ heightPx: number; isDisplaced?: boolean }>();
  useLayoutEffect(() => {
    const measureHeight = () => content.current?.offsetHeight ?? 0;
    if (!layout) {
      return setLayout({ heightPx: measureHeight() });
    }
    const widthPx = innerWidth;
    const observer = new ResizeObserver(() => {
      if (innerWidth === widthPx && measureHeight() > layout.heightPx) {
        setLayout({ ...layout, isDisplaced: true });
      }
    });
    const resetLayout = () => innerWidth !== widthPx && setLayout(undefined);
    observer.observe(content.current as Element);
    addEventListener("resize", resetLayout);
    return () => {
      observer.disconnect();
      removeEventListener("resize", resetLayout);
    };
  }, [layout]);
  const tray = layout?.isDisplaced && document.getElementById(DISPLACED_ID);
  return (
    <div
      class={layout?.heightPx === 0 ? "notice-slot empty" : "notice-slot"}
      style={{ height: layout ? `${layout.heightPx}px` : "" }}
    >
      <div class="stack" ref={content}>
        {!tray && children}
      </div>
      {tray &&
        createPortal(
          <div class="displaced stack">
            {label && <h4>{label}</h4>}
            {children}
          </div>,
          tray,
        )}
    </div>
  );
}
