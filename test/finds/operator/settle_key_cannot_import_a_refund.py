"""O313. docs/security.md says that the right `settle` is also the one to import. A key with `settle:bank` must be able
to import the bank's refund. --control gives it `report` too."""

from lib.rig import CONTROL, Site, main, terms


def scenario(binary):
    site = Site(binary, certs=True).open()
    sale = site.step("trip", "pay", "ch_1", amount=30000, terms=terms("charge"))
    rights = "settle,report:bank" if CONTROL else "settle:bank"
    said = site.must("key", "create", "finance", "--role", "operator", "--namespace", "default", "--allow", rights)
    site.key = said.splitlines()[-1]
    file = site.sheet("task,kind,purpose,of,id,amount", f"trip,payment,refund,{sale},re_1,8000")
    code, said = site.tool("import", "--file", file, "--provider", "bank")
    return code and said.replace("\n", " ")


main(scenario)
