#!/bin/bash
# Calls variants in simulated reads of phage lambda, and publishes them as RESULTS/variants.vcf.
#
#   pipeline.sh REFERENCE WORK RESULTS
#
# REFERENCE is a gzipped FASTA file. WORK takes the intermediates. Either all three are
# s3://BUCKET/KEY, or all are paths on local disk. REFERENCE and RESULTS belong in a linked
# bucket, and WORK in one of Mayfly's own.
#
# No stage keeps a file for the next: each could run on a machine of its own.
set -euo pipefail

usage="usage: pipeline.sh REFERENCE WORK RESULTS"
reference=${1:?$usage}
work=${2:?$usage}
results=${3:?$usage}
examples=${BOWTIE2_EXAMPLES:-/usr/share/doc/bowtie2/examples}

if [[ $work == s3://* ]]; then
	: "${AWS_ENDPOINT_URL:?set it to the endpoint that mayfly up printed}"
	export HTS_S3_HOST=${AWS_ENDPOINT_URL#*://} HTS_S3_ADDRESS_STYLE=path
	copy() { aws --endpoint-url "$AWS_ENDPOINT_URL" s3 cp --only-show-errors "$@"; }
	hts=s3+${AWS_ENDPOINT_URL%%:*}://${work#s3://} # how htslib names the same place
else
	mkdir -p "$work" "$results"
	reference=$(realpath "$reference")
	work=$(realpath "$work")
	results=$(realpath "$results")
	copy() { if [[ $1 == --recursive ]]; then cp -rT "$2" "$3"; else cp "$1" "$2"; fi; }
	hts=$work
fi

index() {
	copy "$reference" lambda.fa.gz
	mkdir reference
	zcat lambda.fa.gz >reference/lambda.fa
	bwa index reference/lambda.fa
	samtools faidx reference/lambda.fa
	copy --recursive reference "$work/reference"
}

align() {
	copy --recursive "$work/reference" reference # bwa reads only local files
	bwa mem reference/lambda.fa "$examples"/reads/reads_{1,2}.fq.gz |
		samtools fixmate -m -O bam - "$hts/aligned.bam"
}

order() {
	samtools sort -o "$hts/sorted.bam" "$hts/aligned.bam"
}

deduplicate() {
	samtools markdup "$hts/sorted.bam" "$hts/marked.bam"
	samtools index "$hts/marked.bam"
}

pile_up() {
	bcftools mpileup -f "$hts/reference/lambda.fa" -Ob -o "$hts/pileup.bcf" "$hts/marked.bam"
}

call() {
	bcftools call -mv --ploidy 1 -Oz -o "$hts/calls.vcf.gz" "$hts/pileup.bcf"
	tabix -p vcf "$hts/calls.vcf.gz"
}

publish() {
	tabix "$hts/calls.vcf.gz" "$(tabix -l "$hts/calls.vcf.gz")" >variants.vcf
	if [[ ! -s variants.vcf ]]; then
		echo "no variants were called" >&2
		exit 1
	fi
	copy variants.vcf "$results/variants.vcf"
}

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
for stage in index align order deduplicate pile_up call publish; do
	echo "== $stage" >&2
	mkdir "$scratch/$stage"
	cd "$scratch/$stage"
	$stage
done
