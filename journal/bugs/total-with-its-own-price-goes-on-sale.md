# A total with a price of its own went on sale

An outside tester (a model) gave the lead.

**How it showed.** Under areas of 1,000 and 500 places, the line `All areas,1500,35` loaded as 1,500 more.

**Cause.** Any price but the others' own or their sum was taken as proof of a real area.

**Fix.** Their average and their takings are no such proof either. A name for the whole, such as `All areas` or `Whole venue`, is refused at any price if its number is the sum.
A line with an unknown name and an unrelated price still loads, since nothing tells it from an area.

**Test.** `Meaning.ATotalIsRefusedWithAPriceOfItsOwn`.
