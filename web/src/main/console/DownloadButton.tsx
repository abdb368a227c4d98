import { Form } from "../shared/components";

export function DownloadButton(props: {
  label: string;
  fileName: string;
  loadText(): Promise<string>;
}) {
  async function saveFile() {
    const href = URL.createObjectURL(new Blob([await props.loadText()]));
    Object.assign(document.createElement("a"), { href, download: props.fileName }).click();
    URL.revokeObjectURL(href);
  }
  return (
    <Form onSubmit={saveFile}>
      <button type="submit">{props.label}</button>
    </Form>
  );
}
