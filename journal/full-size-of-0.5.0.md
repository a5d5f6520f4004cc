# Five groups on twenty-five machines

**The questions,** which one machine cannot answer, since it holds five groups only at a low rate:

1. What do five groups on machines of their own answer of 2,000,000 a second for ten minutes, and at which rate do they shed nothing? How does that stand to the probe, and to 0.4.0?
2. What do buyers see when a zone loses power and returns?
3. Do twenty groups answer 3.8 times what five do?
