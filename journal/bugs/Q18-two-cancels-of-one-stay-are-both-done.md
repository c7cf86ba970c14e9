# Q18: two requests cancel one stay, and both are told done

Status: open.

The generator of whole trips found it, in one of 15,000 (trip 535517002220, under the OpenAI Agents SDK). A traveller has two stays. One request plans to cancel the first and
pay again, and waits for an approval. Another does the same, and finishes. The first then goes on, and is told "done". The money is right, but a stay stands that the two requests
would not have left in either order.

The likely cause is that a cancel of an effect that is already cancelled succeeds on any view. It has not been traced, no fix has been tried, and it has no test yet.
