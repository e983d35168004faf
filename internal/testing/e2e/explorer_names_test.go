//go:build external

package e2e

import "net/url"

func (f *explorerFixture) checkPrivateNames(b *browser) {
	const name = "<b>Estación Norte 4711"
	selectFile := func(content string) {
		evaluateScript[bool](b, `{
			const [input, transfer] = [document.querySelector("input[type=file]"), new DataTransfer()];
			transfer.items.add(new File([%q], "names.json"));
			input.files = transfer.files;
			input.dispatchEvent(new Event("change"));
		}`, content)
	}
	b.openPage(f.url + "/search")
	selectFile("key,name")
	b.waitForText("main", "not the output of that command")
	selectFile(`[{"key": "` + f.formatKey(5) + `", "ledger_name": "unit-5", "name": "` + name + `"}]`)
	b.waitForText("main", "1 name loaded")
	b.openPage(f.url + "/search?text=estacion")
	b.followLink(name)
	b.waitForText("h1", name)
	b.waitForText("main", f.formatKey(5))
	for _, text := range []string{"estacion", "4711"} {
		b.openPage(f.url + "/search?text=" + text)
		b.waitForText("tbody", name)
		if evaluateScript[bool](b, `performance.getEntriesByType("resource").some(({ name }) => name.includes("explorer/search"))`) {
			b.t.Errorf("the page sent the search text %q to the store", text)
		}
	}
	// A number that is also part of a loaded name still finds its round and block.
	selectFile(`[{"key": "` + f.formatKey(5) + `", "ledger_name": "unit-5", "name": "Cricket Ground, Block 1"}]`)
	for _, expected := range []string{"Round 1", "Block 1"} {
		b.openPage(f.url + "/search?text=" + url.QueryEscape(expected))
		b.waitForText("tbody", "Cricket Ground")
		b.waitForText(".record-links", expected)
	}
	b.openPage(f.url + "/blocks/1")
	b.waitForText("main", "Any quorum suffices")
	b.openPage(f.url + "/search?text=evil")
	b.followLink("Search the ledger")
	b.waitForText("main", hostileNames[2])
}
