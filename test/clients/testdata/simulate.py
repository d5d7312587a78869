"""Writes reads.sam and calls.vcf: sorted, and random enough not to compress away."""

import random

BASES = bytes(b"ACGT"[i % 4] for i in range(256))
QUALITIES = bytes(43 + i % 64 for i in range(256))

with open("reads.sam", "w") as sam:
    sam.write("@HD\tVN:1.6\tSO:coordinate\n@SQ\tSN:chr1\tLN:1000000\n")
    for i in range(12000):
        bases, qualities = (random.randbytes(1000).translate(table).decode() for table in (BASES, QUALITIES))
        sam.write(f"r{i}\t0\tchr1\t{1 + 80 * i}\t60\t1000M\t*\t0\t0\t{bases}\t{qualities}\n")

with open("calls.vcf", "w") as vcf:
    vcf.write("##fileformat=VCFv4.2\n##contig=<ID=chr1>\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\n")
    for position in range(1, 1000000, 10):
        vcf.write(f"chr1\t{position}\t.\tA\t{random.choice('CGT')}\t{random.randrange(99)}\t.\t.\n")
