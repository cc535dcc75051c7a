#include "custody/compression/vocabulary.h"

#include <algorithm>

#include "custody/compression/lexer.h"

namespace relaymesh::custody::markup {
namespace {

// In these three lists a space follows each name.

/// Of ISO 20022's payments, statements, investigations and headers, and the common ones of securities settlement.
constexpr std::string_view kIsoNames =
    "AMLReq Accptd AccptdAmt AccptncDtTm AccptncRslt Acct AcctCrit AcctId AcctOrErr AcctOwnr AcctOwnrTxId AcctQryDef "
    "AcctRpt AcctRptgReq AcctSvcr AcctSvcrRef AcctSvcrTxId AckdAccptd ActlDt ActvtyInd AddtlCardData AddtlData "
    "AddtlDtTm AddtlInf AddtlInfInd AddtlNtfctnInf AddtlNtryInf AddtlPdctInf AddtlPmtInf AddtlRjctRsnInf AddtlRmtInf "
    "AddtlRptInf AddtlRsnInf AddtlStmtInf AddtlSvc AddtlTxInf AdjstmntAmtAndRsn AdmstnZn AdmstnZone Adr AdrLine AdrTp "
    "AggtBal Aggtd AggtdNtry AgrdRate Agt AmdmntInd AmdmntInfDtls AmdmntRsn Amt AmtDtls AmtModAllwd AmtWthCcy "
    "AmtWthtCcy AmtsdVal AnncdPstngAmt AnyBIC AnyInf AppHdr Assgne Assgnmt AssgnmtCxlConf Assgnr Authrty Authstn "
    "AvlblBal Avlbty BBAN BIC BICFI BICOrBEI Bal BalForAcct BalTp BdryAmt BirthDt BizErr BizMsgIdr BizPrcgDt BizRpt "
    "BizSvc BkToCstmrAcctRpt BkToCstmrDbtCdtNtfctn BkToCstmrStmt BkTxCd BldgNb BldgNm BookgDt Br BrnchId Btch "
    "BtchBookg CLSTm Card CardBrnd CardCtryCd CardSeqNb CardTx CareOf Case Ccy CcyOfTrf CcyXchg Cd CdOrPrtry CdtAdvc "
    "CdtDbtInd CdtDtTm CdtId CdtInstr CdtLine CdtNoteAmt CdtNtries CdtTrfMndt CdtTrfTx CdtTrfTxInf Cdtr CdtrAcct "
    "CdtrAgt CdtrAgtAcct CdtrPmtActvtnReq CdtrPmtActvtnReqStsRpt CdtrRef CdtrRefInf CdtrSchmeId CertId ChanlTp "
    "CharSet ChqFr ChqInstr ChqMtrtyDt ChqNb ChqTp ChrgBr ChrgInclInd Chrgs ChrgsAcct ChrgsAcctAgt ChrgsAmt ChrgsInf "
    "CityOfBirth ClmNonRct ClmNonRctDtls ClrChanl ClrSys ClrSysId ClrSysMmbId ClrSysRef Clssfctn CmonId Cmpnt "
    "CntPerPrd CntrValAmt ColltnAmt Compstn CompstnAmt ComssnWvrInd Conf ConfdAmt ConfdDt CorpActn CoverCrrctn "
    "CoverDtls Cpblties CpyDplct CpyDplctInd CreDt CreDtTm Cretr CrrctnTx CshAcct CshDpst CshPties CstmrCdtTrfInitn "
    "CstmrDrctDbtInitn CstmrPmtCxlReq CstmrPmtRvsl CstmrPmtStsRpt CtctDtls Ctgy CtgyDtls CtgyPurp CtrPtyTp CtrctId "
    "CtrlData CtrlSum Ctry CtryOfBirth CtryOfRes CtrySubDvsn CxlDtls CxlId CxlRsn CxlRsnInf CxlStsId CxlStsRsnInf "
    "DbtAdvc DbtCdtRptgInd DbtDtTm DbtNtries Dbtr DbtrAcct DbtrAgt DbtrAgtAcct DbtrDcsnDtTm DbtrSts DealPric "
    "DelyPnlty Dept Desc DgtlSgntr DlvrTo DlvrgAgt DlvrgSttlmPties DlvryMtd Document Domn DplctOf Dpstry DrctDbtMndt "
    "DrctDbtTx DrctDbtTxInf Drtn DscntApldAmt DstrctNm Dt DtAndPlcOfBirth DtOfSgntr DtOfVrfctn DtPrcd DtTm "
    "DtldCtrlSum DtldNbOfTxs DtldSts Dtls DuePyblAmt EQ EQAmt EQSeq EarlyPmt EarlyPmtAllwd ElctrncAdr ElctrncSeqNb "
    "ElctrncSgntr EmailAdr EmailPurp EndDt EndToEndId Envlp EqvtAmt Err ErrLctn EvtCd EvtDesc EvtId EvtInf EvtParam "
    "EvtTm EvtTp FICdtTrf FIDrctDbt FIId FIToFICstmrCdtTrf FIToFICstmrDrctDbt FIToFIPmtCxlReq FIToFIPmtRvsl "
    "FIToFIPmtStsReq FIToFIPmtStsRpt FaceAmt FaxNb FcstInd FctvDt FctvIntrBkSttlmDt FctvSttlmDt FileNm FinInstnId "
    "FinInstrmDtls FinInstrmId Flng Flr FlrLmt Fmly FmlyMdclInsrncInd FnlColltnDt FnlPmtDt Fr FrAmt FrDt FrDtTm FrSeq "
    "FrTm FrToAmt FrToDt FrToSeq FrToTm FrmsCd Frmt Frqcy FrstAgt FrstColltnAmt FrstColltnDt FrstPmtDt FwdgAgt "
    "GetAcct GetTx Grnshee GrnshmtAdmstr GrnshmtRmt GrntedPmt GrntedPmtReqd GrpCxl GrpCxlId GrpCxlSts GrpHdr GrpId "
    "GrpRtr GrpRvsl GrpSts HldInd IBAN ICCRltdData ISIN Id IdVrfctnReq IdVrfctnRpt ImdtPmtRbt Incl IncrrctInf Ind "
    "Indv Inf InitgPty Initn InitnSrc InstdAgt InstdAmt InstdRmbrsmntAgt InstdRmbrsmntAgtAcct InstgAgt "
    "InstgRmbrsmntAgt InstgRmbrsmntAgtAcct InstrForAssgne InstrForCdtrAgt InstrForDbtrAgt InstrForNxtAgt InstrId "
    "InstrInf InstrPrty IntrBk IntrBkSttlmAmt IntrBkSttlmDt IntrmyAgt IntrmyAgt1 IntrmyAgt1Acct IntrmyAgt2 "
    "IntrmyAgt2Acct IntrmyAgt3 IntrmyAgt3Acct Intrst Invcee Invcr IsseDt IssgAgt Issr Itm JobTitl Justfn LEI LangCd "
    "LastPgInd LclInstrm LglSeqNb LineDtls Lnkgs LqdtyCdtTrf LqdtyDbtTrf LqdtyTrfId MaxAmt MemoFld MktIdrCd "
    "MktInfrstrctrTxId MktPrctc MktTpAndId MmbId Mndt MndtAccptncRpt MndtAmdmntReq MndtCxlReq MndtId MndtInitnReq "
    "MndtRef MndtReqId MndtRltdInf MobNb Mod ModDtls ModStsId ModStsRsnInf MplyeeTermntnInd MsgDefIdr MsgHdr MsgId "
    "MsgNm MsgNmId MsgPgntn MsgRcpt MsgSndr MssngCoverInd MssngInf MssngOrIncrrctInf Mtchd MtchgSts Mtd MulBal "
    "MulSttlmReq MvmntRcrd NEQAmt NEQSeq Nb NbOfDays NbOfMvmntRcrds NbOfNotes NbOfNtries NbOfPmts NbOfTxs "
    "NbOfTxsPerCxlSts NbOfTxsPerSts NclsdFile Nclsr NewCrit NewQryNm Nm NmAndAdr NmPrfx NoSpcfdRsn NoteDnmtn Ntfctn "
    "NtfctnPgntn NtfctnToRcv Ntry NtryDtls NtryRef Ocrncs OprlErr OrgId OrgnlAndCurFaceAmt OrgnlAssgnmt OrgnlBizQry "
    "OrgnlBkTxCd OrgnlCdtrAgt OrgnlCdtrAgtAcct OrgnlCdtrSchmeId OrgnlClrSysRef OrgnlCreDtTm OrgnlCtrlSum OrgnlDbtr "
    "OrgnlDbtrAcct OrgnlDbtrAgt OrgnlDbtrAgtAcct OrgnlEndToEndId OrgnlFnlColltnDt OrgnlFrqcy OrgnlGrpCxlId "
    "OrgnlGrpInf OrgnlGrpInfAndCxl OrgnlGrpInfAndSts OrgnlId OrgnlInstdAmt OrgnlInstrId OrgnlIntrBkSttlmAmt "
    "OrgnlIntrBkSttlmDt OrgnlMndt OrgnlMndtId OrgnlMsgId OrgnlMsgInf OrgnlMsgNmId OrgnlNbOfTxs OrgnlNtryId "
    "OrgnlNxtAgt OrgnlPmtId OrgnlPmtInfAndCxl OrgnlPmtInfAndRvsl OrgnlPmtInfAndSts OrgnlPmtInfCxlId OrgnlPmtInfId "
    "OrgnlPtyAndAcctId OrgnlReqdColltnDt OrgnlReqdExctnDt OrgnlRsn OrgnlStmtId OrgnlTrckgDays OrgnlTxId OrgnlTxRef "
    "OrgnlUETR Orgtr OrgtrNm Othr OthrAmts OthrId Ownr PAN POI Pctg Pdct PdctAmt PdctCd PdctQty Pdg PgNb Pgntn PhneNb "
    "PlainCardData PlcAndNm PlcOfClr PlcOfTrad Pmt PmtCntxt PmtCond PmtCondSts PmtCxlId PmtFr PmtId PmtInf PmtInfCxl "
    "PmtInfCxlSts PmtInfId PmtInfRvsl PmtInfSts PmtMtd PmtRtr PmtSgntr PmtTo PmtTpInf PoolgAdjstmntDt PrcgDt PrcgId "
    "PrcgPos PrcgSts Prd PreNtfctnDt PreNtfctnId PrePdAcct PrefrdMtd Pric PricDtls PrtLctn PrtlSttlmInd Prtry "
    "PrtryAcct PrtryAmt PrtryId Prty PrvcOfBirth Prvdr PrvsInstgAgt PrvsInstgAgt1 PrvsInstgAgt1Acct PrvsInstgAgt2 "
    "PrvsInstgAgt2Acct PrvsInstgAgt3 PrvsInstgAgt3Acct PrvsInstgAgtAcct PrvtId Prxy PssblDplct PssblDplctInstr PstBx "
    "PstCd PstlAdr PstngAmt PstngQty PtInTm Ptcpt PtcptAcct Pty Pty1 Pty2 Pty3 PtyAndAcctId Purp Pyld PyldData "
    "PyldDesc PyldTp QryNm QryTp QtnDt Qty QtyAndAcctDtls Rate RateTp Rcrd Rct RctAck RctDtls RcvgAgt RcvgSttlmPties "
    "RePresntmntRsn Ref RefNb Refs RegnId Regy ReopCaseIndctn ReqHdlg ReqToModfyPmt ReqTp ReqdAdvcTp ReqdBalTp "
    "ReqdColltnDt ReqdExctnDt ReqdMsgNmId ReqdTxTp RfrdDoc RfrdDocAmt RfrdDocInf RgltryRptg RgnlClrZone RjctRsn "
    "RjctTm Rjctd RjctdMod RjctgPtyRsn RjctnDtTm Rltd RltdAcct RltdAgts RltdCorpActn RltdDt RltdDts RltdPric "
    "RltdPties RltdQties RltdRef RltdRmtInf RmtAdvc RmtAmtAndTp RmtId RmtInf RmtLctnDtls RmtLctnElctrncAdr RmtLctnMtd "
    "RmtLctnPstlAdr RmtdAmt Room Rpt RptOrErr RptPgntn RptgPrd RptgReq RptgSeq RptgSrc RsltnOfInvstgtn RsltnRltdInf "
    "RslvdCase Rsn RsnDesc Rspnsblty RtrAcct RtrChain RtrCrit RtrId RtrInf RtrRsnInf RtrTx RtrdInstdAmt "
    "RtrdIntrBkSttlmAmt RvsdInstdAmt RvsdIntrBkSttlmAmt RvslId RvslInd RvslPmtInfId RvslRsnInf SaleRcncltnId "
    "SaleRefNb SchCrit SchmeNm SctiesBalCtdyRpt SctiesMvmntTp SctiesSttlmTxConf SctiesSttlmTxInstr "
    "SctiesSttlmTxStsAdvc SctiesTxCxlReq SctiesTxPstngRpt SctiesTxTp SeqNb SeqNbRg SeqTp SfkpgAcct SfkpgPlc Sfx Sgntr "
    "ShrtLngInd ShrtNm SplmtryData SrcCcy StartDt Stmt StmtBsis StmtDtTm StmtDtls StmtGnlDtls StmtId StmtNtry "
    "StmtPgntn StmtPrd Strd StrtNm Sts StsCd StsId StsReqId StsRsnInf SttldAmt SttldQty SttlmAcct SttlmAgt "
    "SttlmAgtAcct SttlmAmt SttlmCycl SttlmDt SttlmInf SttlmMtd SttlmParams SttlmPlc SttlmPrty SttlmQty SttlmReq "
    "SttlmSts SttlmTmIndctn SttlmTmReq SttlmTpAndAddtlParams SttlmTxCond SubAcctInd SubDept SubFmlyCd SubTp Sum SvcCd "
    "SvcLvl Svcr SysEvtAck SysEvtNtfctn SysNm Tax TaxAmt TaxId TaxRmt TaxTp TaxblBaseAmt TechInptChanl "
    "ThrdRmbrsmntAgt ThrdRmbrsmntAgtAcct TillTm Titl To ToAmt ToDt ToDtTm ToSeq ToTm Tp TradActvtyCtrctlSttlmDt "
    "TradDt TradDtls TradId TradTxCond TradgPty TrckData TrckgDays TrckgInd TrckrData TrckrRcrd TrfdAmt TrgtCcy "
    "TtlAmt TtlCdtNtries TtlChrgsAndTaxAmt TtlDbtNtries TtlIntrBkSttlmAmt TtlIntrstAndTaxAmt TtlNetNtry TtlNetNtryAmt "
    "TtlNtries TtlNtriesPerBkTxCd TtlRtrdIntrBkSttlmAmt TtlRvsdIntrBkSttlmAmt TtlTaxAmt TtlTaxblBaseAmt TwnLctnNm "
    "TwnNm Tx TxAmt TxCtgy TxCxlSts TxDtRg TxDtTm TxDtls TxId TxIdDtls TxInf TxInfAndSts TxOrErr TxRef TxRpt TxSts "
    "TxsSummry UETR URLAdr UblToApply UltmtCdtr UltmtDbtr Umtchd Undrlyg UndrlygAccptncDtls UndrlygAmdmntDtls "
    "UndrlygCstmrCdtTrf UndrlygCxlDtls UndrlygFICdtTrf Unit UnitCcy UnitNb UnitOfMeasr UnitPric UpdTp "
    "UpdtdPtyAndAcctId Ustrd Val ValDt ValTp VldtnDt VldtnSeqNb VldtyRg Vrfctn Vrsn Xchg XchgRate XchgRateBase "
    "XchgRateData XchgRateInf XpctdValDt XpryDt XpryDtTm Yldd Yr ";
/// Of envelopes and XML signatures.
constexpr std::string_view kWrapperNames =
    "Algorithm Body BusMsg CanonicalizationMethod DataPDU DigestMethod DigestValue Envelope Header KeyInfo Message "
    "Messages Object Reference RequestPayload Signature SignatureMethod SignatureValue SignedInfo Transform "
    "Transforms URI X509Certificate X509Data X509IssuerName X509IssuerSerial X509SKI X509SerialNumber X509SubjectName "
    "schemaLocation xmlns ";
constexpr std::string_view kPrefixes =
    "a b c d e f g h i j k l m n o p q r s t u v w x y z Ah BBkICF Doc NS1 NS2 S2SCTIcf S2SCTScf SOAP-ENV Saa Sw "
    "SwInt acmt admi ah bah camt camt053 ct doc document ds dsig env hdr head iso msg mx n0 n1 n2 ns ns0 ns1 ns2 ns3 "
    "ns4 ns5 ns6 ns7 ns8 ns9 pacs pacs008 pain pain001 semt sepa sese soap soapenv sw sw8 tns urn xs xsd xsi ";

constexpr std::string_view kIsoUri = "urn:iso:std:iso:20022:tech:xsd:";
constexpr auto kBusinessAreas =
    std::to_array<std::string_view>({"acmt.", "admi.", "camt.", "head.", "pacs.", "pain.", "remt.", "semt.", "sese."});
constexpr auto kOtherUris = std::to_array<std::string_view>({
    "http://schemas.xmlsoap.org/soap/envelope/",
    "http://www.w3.org/2000/09/xmldsig#",
    "http://www.w3.org/2000/09/xmldsig#enveloped-signature",
    "http://www.w3.org/2001/04/xmldsig-more#ecdsa-sha256",
    "http://www.w3.org/2001/04/xmldsig-more#rsa-sha256",
    "http://www.w3.org/2001/04/xmlenc#sha256",
    "http://www.w3.org/2001/10/xml-exc-c14n#",
    "http://www.w3.org/2001/XMLSchema",
    "http://www.w3.org/2001/XMLSchema-instance",
    "http://www.w3.org/2003/05/soap-envelope",
    "http://www.w3.org/TR/2001/REC-xml-c14n-20010315",
});

/// Takes the first of them that the text begins with off it, and says whether there was one.
bool take(std::string_view& text, std::span<const std::string_view> choices) {
  const auto found = std::ranges::find_if(choices, [&](std::string_view choice) { return text.starts_with(choice); });
  if (found != choices.end()) text.remove_prefix(found->size());
  return found != choices.end();
}

}  // namespace

std::vector<std::string_view> public_names() {
  std::vector<std::string_view> names;
  for (std::string_view list : {kIsoNames, kWrapperNames, kPrefixes}) {
    for (; !list.empty(); list.remove_prefix(names.back().size() + 1)) names.push_back(list.substr(0, list.find(' ')));
  }
  return names;
}

Vocabulary::Vocabulary() {
  for (const std::string_view name : public_names()) {
    if (name.size() > sizeof(Key)) {
      long_names_.insert(name);
    } else {
      Key key{};
      std::memcpy(key.data(), name.data(), name.size());
      slots_[slot_of(key)] = key;
    }
  }
}

const Vocabulary& Vocabulary::get() {
  static const Vocabulary vocabulary;
  return vocabulary;
}

size_t public_uri_bytes(std::string_view uri) {
  if (std::ranges::find(kOtherUris, uri) != kOtherUris.end()) return uri.size();
  // The number stays a value, or a short code could pass for it. It must be of class 0, or any secret could be put
  // where its first letters end the public part.
  std::string_view number = uri;
  const bool is_iso = take(number, {&kIsoUri, 1}) && take(number, kBusinessAreas) &&
                      number.find_first_not_of(kAlphabets[0]) == std::string_view::npos;
  return is_iso ? uri.size() - number.size() : 0;
}

size_t public_declaration_bytes(std::string_view text) {
  std::string_view rest = text;
  const auto next = [&](std::initializer_list<std::string_view> choices) { return take(rest, choices); };
  if (!next({"<?xml"})) return 0;
  while (!next({"?>", " ?>"})) {
    const bool is_usual = next({" version=", " encoding=", " standalone="}) && next({"\"", "'"}) &&
                          next({"1.0", "UTF-8", "utf-8", "ISO-8859-1", "yes", "no"}) && next({"\"", "'"});
    if (!is_usual) return 0;
  }
  return text.size() - rest.size();
}

}  // namespace relaymesh::custody::markup
